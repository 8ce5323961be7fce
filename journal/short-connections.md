# The cost of a connection

## Problem
With ten packets a connection or with lone SYNs, `bench` was no faster than at 80ce08a3, and with 60 packets only 1.13 times as fast.
Earlier passes had mostly [profiled the default traffic](flat-profile.md). The requirements are 1, 1 and 1.3.

**This pass saves 1 to 2% of a worker's time, and 6% with lone SYNs. That is too little to show in `bench`, and none of the three requirements is shown to be met.**

## Result
Alternating runs of `crosstap bench --profile` on four cores of a busy virtual Zen 5 with AVX-512. The seeds were 7311 to 7313, and steal time was under 0.2%.
The first two kinds had `taps=14,duration=25s`. Each cell has the three pairs, and each arrow leads from 80ce08a3 to the code after this pass.

| traffic | packets per CPU-second, to 80ce08a3 | nodes, ns a packet | agents |
|---|--:|---|---|
| `full,scale=0.003,packets=10` | 1.09, **0.93, 0.98** | 274, 288, 290 → 277, 338, 315 | 128, 123, 127 → 90, 103, 109 |
| `full,scale=0.005,packets=60` | **1.27**, 1.33, **1.13** | 147, 140, 130 → 138, 125, 122 | 106, 101, 80 → 61, 56, 63 |
| `lone-syns,pps=300k` | 1.07, **0.87, 0.78** | 1,447, 1,217, 1,023 → 1,320, 1,430, 1,287 | 959, 696, 732 → 931, 777, 973 |

## Profile
`perf record crosstap bench`, with 80ce08a3 and the code before this pass side by side, once each. Figures are ns a packet at the nodes.

| | `packets=10` | lone SYNs |
|---|--:|--:|
| workers: `conntrack` and `tcp` | 100 → 86 | 168 → 129 |
| workers: `slice`, and all functions compiled for vectors, which are mostly the codec and trains | 19 → 52 | 44 → 99 |
| workers: `export` | 27 → 36 | 68 → 113 |
| workers: the rest | 28 → 37 | 88 → 118 |
| network threads | 47 → 49 | 627 → 675 |
| clearing new pages, which the rows above leave out | 24 → 36 | 48 → 282 |

- Work has moved between crates, so the first four rows compare only as a sum: 174 → 211 ns, and 368 → 459. The denser codec and the addresses' Bloom filters are part of the rise.
- With `packets=10`, the decoder's loop takes 11 ns, and no other function of ours over 7.
- With lone SYNs at this rate, the workers are only a fifth of `bench`. Most of the rest is [waking up](flags-and-idle-cost.md) and new pages.
- The two versions took about as many new pages with `packets=10`: 2,178 and 2,122 MiB, which may include the page cache. So the price of a page seems to differ from run to run,
  probably with whether the host has it already. That was not proved.

## Attempts
The builds ran `tracker load PROFILE --shards 16 --step 2s --export --warm-up 0s` at once on one core, on each of four, under `perf`. The profiles were
`full,scale=0.0005,packets=10,taps=14,duration=30s` and `lone-syns,pps=100k,duration=50s`. Several changes shared a build, and each was judged by the functions that it touches.
Untouched functions differed by about 1 ns at most, so **only the first two gains are proved**.

| attempt | `packets=10`, ns a packet | lone SYNs | kept |
|---|--:|--:|---|
| The next slice's directory is fetched while one is read | 3.1 → 2.9 | 22.9 → 13.0 | yes |
| A half-open connection changes in place, and judges only a tap's repeats | 6.1 → 3.8 | 5.7 → 3.3 | yes |
| Bookings are added to the taps' rows in vectors | 6.6 → 5.5, but 6.8 in another build | | yes |
| A short piece's two parts stay apart until they are a segment | 5.8 → 4.8 | | yes |
| Servers' tallies are fetched in a pass before | 2.5 → 2.1 | 26.1 → 25.6 | yes |
| A batch of bare rows fetches its room | 0.7 → 0.5 | 4.5 → 3.3 | yes |
| Each column of a row group fetches its room | no gain | | no |
| The previous head is passed by value | 6.6 → 6.7 | | no |
| A new server is indexed before its row is written | no gain | | no |

The build with all but the last took 0.97 to 1.00 of the time with `packets=10`, 0.93 to 0.95 with lone SYNs, and 0.98 to 0.99 with the default traffic.
I had expected 3 to 5% with `packets=10`. Samples on a copy had looked like stalled stores, but some seem to have been the wait for earlier work.

These [switches](experiments/short-connections/switches.patch) were each tried alone with `packets=10`, in one or two runs. None was kept.

| attempt | time |
|---|--:|
| A batch's keys are sorted by whether they begin or end in a handshake, so that the look-up's branches repeat | 0.99, 1.01 |
| Keys under 12, 16 or 32 packets come as whole segments, for 8 | 1.00, 1.01, 1.02 |
| Batches of 2,048 segments, for 512 | 1.01 |
| A train needs 2 or 5 packets a lane, for 3 | 0.99, 0.99 |
| A growing index takes half as much again in reserve, for an eighth | 1.02 |

The upkeep makes the whole process return its free memory, and so do shrinking tables. [Two changes](experiments/short-connections/keep-freed-memory.patch) were to spare the kernel
from clearing it again. Each had one pair of `bench` runs side by side, and neither was kept.

| attempt | new pages, MiB | nodes, ns a packet |
|---|--:|--:|
| Workers return memory only once no task waits | 1,977 → 2,077 | not timed alone |
| The upkeep only hands its pages to other threads | 2,427 → 2,200 | 302 → 297 |

With both, the default `bench` took 86 ns at the nodes, beside 83 before this pass. Both patches apply to the commit that adds this file.

`scripts/same-records.py --cluster` gives the same answers for all 268 inputs before and after this pass.

## What is left
[Another pass](short-connections-again.md) took these up.

- Tallies and the victims' prefixes take about 58 ns for each record of lone SYNs, and the Bloom filters about as much.
- Counting records by the time of their last packet takes a binary search for each, about 8 to 13 ns.
