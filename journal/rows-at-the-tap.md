# Rows and a cache of directions at the tap

## Problem
At 80ce08a3 a tap logged 48 bytes a packet, found directions in a table with an index, and sorted whole segments. A full-size tap's step
took 660 MB, more than its room, so every batch was coded in parts, decoded and coded again.

The aims were 2.5 times the speed for a full-size tap, 1.3 times for connections of 60 packets, and 0.6 of the agents' CPU in `bench`.
**All three are missed.** The recoding is gone: a full step fits, and parts are joined without decoding.

## Method
`tap_speed`, on a busy Zen 5 virtual machine. Two runs of one binary in turn differed by 40%, so the builds ran **at once on one core**.
Single changes were timed with AVX2 alone, by a copy of the example that sums each burst's and each shard's quickest time over all steps.
That repeats to about 0.3 ns, but hides waits for memory. 80ce08a3 got the same example.

## Result
At d98bd8c5, from frames to slices, with the new codec: nanoseconds a packet, and the range of the speed-up in two or three pairs of runs.

| traffic | AVX-512 | speed-up | AVX2 alone | speed-up | of that, before sealing |
|---|--:|--:|--:|--:|--:|
| full-size tap | 124 → 72 | 1.67 to 2.02 | 119 → 67 | 1.68 to 1.84 | 55 → 39 |
| `bench`'s tap | 67 → 46 | 1.30 to 1.45 | 58 → 52 | 1.01 to 1.14 | 29 → 23 |
| `packets=60` | 70 → 57 | 1.11 to 1.28 | 66 → 59 | 1.03 to 1.29 | 34 → 26 |
| `packets=10` | 74 → 68 | 1.09 to 1.28 | 64 → 65 | 0.97 to 1.02 | 34 → 25 |
| lone SYNs | 103 → 94 | 1.10 to 1.12 | 105 → 97 | 0.96 to 1.14 | 53 → 57 |
| `nat` | 63 → 56 | 1.07 to 1.21 | 53 → 55 | 0.95 to 1.01 | 25 → 23 |
| one elephant | 49 → 42 | 1.13 to 1.23 | 38 → 39 | 0.97 to 1.04 | 18 → 14 |
| VLAN | 57 → 43 | 1.26 to 1.39 | 47 → 44 | 1.01 to 1.07 | 26 → 20 |
| MPLS | 105 → 68 | 1.54 to 1.57 | 86 → 63 | 1.36 to 1.42 | 55 → 34 |
| GTP-U | 93 → 73 | 1.26 to 1.29 | 92 → 79 | 1.14 to 1.16 | 65 → 46 |

With a compiler on the same cores, six more pairs of the full-size tap gave 1.35 to 2.14.
In `bench` with seven taps, old and new side by side on three new seeds, agents took 96, 85 and 90 ns before, and 77, 71 and 71 after.

## Roofline and profile
The core ran 3.5 GHz, and at best an instruction in 0.067 ns. By the disassembly a packet takes about 180 instructions before sealing, and
the quickest bursts take 14 ns. So **instructions are the limit**, and twelve fewer save a nanosecond. With 1,024 shards, waits for memory add half as much again.

Nanoseconds a packet in `bench`'s agents on a crowded machine, at 5868fe8c:

| parse | hash and find | log | sort | code | first touch of memory | remainder | all |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 13 | 14 | 12 | 10 | 18 | 18 | 10 | 95 |

The first touch all falls in the first five seconds, at nearly 5 ms a megabyte on this machine. That run lasted 24 s; in one of 50 s it is half.
TLS and the socket take 2.5 ns of the remainder, so nothing there was changed.

## The design
- **A row is 32 bytes**, in chunks that sealed shards give back to a pool. SACK blocks and the MSS go to a list beside it.
- **Directions are in a direct-mapped cache.** A miss only adds an opening, and sorting joins those. The hash is fixed, so a step's size, and with it the place of each part, is repeatable.
- **The sort moves rows**, where the prototype sorted their places. A closed step is then only read, each shard's log can go to another thread, and the codec reads in order. The two were not timed against each other.
- A row has 24 bits of time, so a step is at most 16.7 s. `batch` is at most 10 s anyway, and `analyze` caps its steps.

## Each change by itself

| change | ns a packet |
|---|---|
| rows, chunks and the cache | −2.7 before sealing; `packets=10` −5.4; lone SYNs +7 |
| MPLS, GTP-U and VXLAN by offsets, with no branch on the IP version, and a table for EtherTypes | MPLS −11 to −18; GTP-U −12 to −24 |
| a cache of at most 16 MiB, not 64 | full-size tap −4 before sealing, in two noisy pairs |
| one shuffle for a row, and the frame kept in registers | −0.5 |
| SYNs and RSTs take no line of the cache | lone SYNs −3.5 |
| chunks of 1,024 rows for 256, fetched further ahead, and all of finding in one function | −0.8 |
| ties without a branch in a dense log | elephant −0.5 |
| eight packets' notes of activity in a vector | −0.4 |
| SipHash of four new keys in a vector | `packets=10` −1.4; lone SYNs −3.5; `bench` 0 |
| a new route copied field by field, so that no load waits for the stores to the logs | full-size tap −3 before sealing and −0.7 in all, in one pair |

## What failed

| tried | result |
|---|---|
| [One loop](experiments/tap-one-loop.patch) that finds, notes and logs, with a branch for a miss | `bench` −0.3, `packets=10` +2, lone SYNs +3. It is shorter, but the keyed hashes no longer overlap. |
| [Unusual options read afterwards](experiments/tap-options-afterwards.patch), to spare their mispredicted branch | +2, although leaving options out altogether saves 2 |
| Fetching each row's and opening's place into the first cache level just before the store | +0.6; lone SYNs +5 |
| Working out a header's end instead of looking it up, to shorten the chain of loads | +0.3 |
| Fetching frames ahead | +0.5 |
| A parser's loop without the code for wrappings | no gain |
| A line of the cache for every two misses, or every eight | +1.4 and +2 |
| A cache of 32 MiB | no gain for a full-size tap |

A wrong merge put the taking of a frame before the check for a free place, and lost one frame in 65. It is in 7c281402 and 50ad99b2, and 5868fe8c mends it.

## What is left
[A second pass](tap-speed.md) took these up.

- With AVX2 alone the new codec takes about 14 ns where the old took about 10, which cancels most of what the rows gain.
- A full-size tap misses the cache with 12% of its packets. Its stores to three lists in each of 1,024 shards wait about 6 ns a packet for memory. Stores that bypass the cache might spare that, but need unsafe code.
- Parsing takes about 90 instructions, of which the compiler spends 15 on spills.
