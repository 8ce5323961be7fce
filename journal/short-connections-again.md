# Short connections, again

## Problem
After [the last pass](short-connections.md), lone SYNs and `--packets 10` were still slower than at 80ce08a3. Both must be no slower.
Two later changes to the allocator's use had not been timed. At cb38d84c, which has both, three pairs on an idle machine gave 1.07, 0.90 and 0.97 for lone SYNs, and 1.05, 0.93 and 0.99 for `packets=10`.

**On a busy Xeon this pass saves 7% of all time with lone SYNs, and about 2% with `packets=10`.** [The release's figures](performance-results.md#at-070) say which requirements are met.

## Method
`perf record crosstap bench`, with all builds side by side on eight cores of an overloaded virtual Xeon with AVX-512. Equal builds then differ by under 1% with lone SYNs,
and by up to 3% with `packets=10`. So each change is judged by the functions that it touches, which were found through the samples' inlined frames. Most rows rest on one pair of runs.
The profiles were `lone-syns,pps=300k,duration=40s` and `full,packets=10` at scales of 0.001 to 0.003, with 14 taps.

## Profile
80ce08a3 → cb38d84c, in ns a packet:

| | lone SYNs | `packets=10` |
|---|--:|--:|
| agents | 309 → 298 | 194 → 175 |
| workers | 621 → 723 | 364 → 413 |
| of that, the addresses' Bloom filters | 0 → 58 | 0 → 7 |
| nodes' network and logic threads | 358 → 336 | 99 → 83 |
| disk threads | 84 → 87 | 21 → 21 |

- The filters are over half of what workers have lost with lone SYNs. With `packets=10` the largest part is the denser codec, whose reading takes about 58 ns for 45.
- No instruction of ours has over 1% of a worker's time. Copies have 3 to 4%, and no caller of theirs over 0.5%.
- With hardly any traffic, the nodes' network threads take 54 ms a second in 480 runs. That is half of their time with lone SYNs.

**Roofline.** The machine has no counters. Judging by the length of loops that never wait for memory, a thread ran about three instructions a nanosecond. So 1% with lone SYNs means some 40 instructions a packet.

## Attempts
Figures are ns a packet in the functions touched, with lone SYNs unless noted.

| attempt | before | after | kept |
|---|--:|--:|---|
| An IPv6 address's text from plain loops, for the compiler to vectorise | 21 | 30 | no: it did not |
| The same in explicit vectors | 21 | 11 | yes |
| The filters' hash compiled for each length of text | 21 | 16 | yes |
| Elided groups are entries of the pages' code table, and a piece's two lengths share a word | 25 | 24 | yes, since it removes a second loop |
| With that, vectors find the entries | 24 | 18 | yes |
| A record's bucket of time by division, not by search | 14 | 5 | yes |
| Empty tables and filters answer without a call, and the log is searched once for a new SYN | 106 | 81 | yes |
| A block of the log fetches its room | 14 | 6 | yes |
| A block is stored in runs of rows | 10 | under 5 | yes |
| The search for earlier outages ends at once if there is none | 11 | under 8 | yes |
| Rows of one route are counted together | 21 | 18 | yes |
| A step's keys are hashed in a loop of their own, without a call | 23 | 18 | yes |
| A short piece's packets in one list, not three, with `packets=10` | 10.1 | 9.6 | yes, as the shorter code |
| A summary's row is looked up before it is entered, with `packets=10` | 14.1 | 14.6 | no |

Together they took the nodes from 1,158 to 1,129 ns in one round and from 1,113 to 1,051 in the next. With `packets=10` they did not show above the noise.
I had expected twice as much from the first round. Time that left one function often turned up in its caller.

### A change of design: sums by route
A booking that several taps saw went to the total, each tap, each site and each pair of taps. Now it goes to one row for its route, which is spread over those at the cut.
Among 140 taps there are more routes than a cut has bookings for, so only a worker's first 512 get a row.

| traffic | that function, ns a packet | packets per CPU-second |
|---|--:|--:|
| `packets=10`, 14 taps | 14.3 → 5.7 | 1.016 |
| the default, 14 taps | 2.3 → 1.0 | 1.012 |
| `packets=10`, 140 taps | 25.3 → 20.9 | 0.997 |

It is kept. It helps sites with few taps, and **gains nothing that shows with 140**. `analyze` on 140 files took 1.40 s for 1.39.

### A change of design: code in huge pages
Threads that wake for one message run cold code, spread over 36 MB of small pages. So the guess was that they wait for the page tables.
[`huge-code.c`](experiments/short-connections/huge-code.c) moves the program into huge pages at its start, and needs no new build. The kernel showed 34 MiB of them.
Lone SYNs went 1.00, 1.00, 1.00 and 0.99 times as fast, and the default traffic 1.00 and 1.00. It was not kept.

## Exactness
`scripts/same-records.py --cluster` gives the same answers for all 268 inputs before and after this pass. Before the sums by route, one file of 1.6 MB was also compared, and had the same bytes.

## What is left
- A lone SYN's row of 96 bytes is built, and then copied three times, before its columns are staged. That takes about 75 ns. Columns straight from the log would need a second way out of the tracker.
- Stored bytes are copied once more for the disk's alignment, which takes 20 ns with lone SYNs.
- A [trained build](whole-pieces-of-work.md#profile-guided-optimisation) is still the only known gain of over 5% for all kinds of traffic.
