# A second pass over the tap

## Problem
After [rows](rows-at-the-tap.md) and [the codec](column-codec.md), agents took about 80 ns a packet in `bench` on an idle machine, and the aim was 45.
A full-size tap was to be 2.5 times as fast as at 80ce08a3, also with AVX2 alone, and no kind of traffic slower.

This pass gains about a tenth of the time and a quarter of the memory, and writes the same bytes. **It misses 45 ns, and 2.5 times with AVX2 alone.**
With AVX2 alone, `nat` is also still 1 to 4% slower than at 80ce08a3.

## Method
A virtual Zen 5 at 3.6 GHz, whose other cores were busy throughout. Steal time in the runs of the default `bench` was under 0.3%.
One binary took 38 or 53 ns for the same work, from one minute to the next. So the versions of a change ran at once on one core, under `perf`,
and were compared function by function. Two nearly equal builds then differ by up to 0.4 ns in a function, and 1.8 ns in all.

The program was a copy of `tap_speed` with a fixed key, which also printed a checksum of the slices, and could run the generator between blocks as `bench` does.
Single changes were timed with AVX2 alone. Instructions are callgrind's.

## Result
`tap_speed full`, alone on its core, in five alternating runs. 80ce08a3 has LTO, and the others do not.

| ns a packet | 80ce08a3 | before this pass | 5c307374 | speed-up of each round |
|---|--:|--:|--:|--:|
| AVX-512 | 102 to 114 | 35 to 41 | 33 to 37 | 2.89 to 3.35 |
| AVX2 alone | 73 to 98 | 42 to 46 | 35 to 40 | **1.94 to 2.52** |

80ce08a3 → 5c307374, at once on one core, as medians and ranges of three pairs. Sharing a core gives a full-size tap the lower ratio.

| traffic | AVX-512 | speed-up | AVX2 alone | speed-up |
|---|--:|--:|--:|--:|
| full-size tap | 102 → 48 | 2.04 to 2.71 | 78 → 40 | 1.94 to 2.15 |
| `bench`'s tap | 63 → 44 | 1.40 to 1.46 | 56 → 48 | 1.11 to 1.18 |
| `packets=60` | 65 → 50 | 1.30 to 1.34 | 61 → 55 | 1.10 to 1.13 |
| `packets=10` | 86 → 76 | 1.10 to 1.16 | 82 → 81 | 1.01 to 1.03 |
| lone SYNs | 77 → 73 | 1.06 | 75 → 73 | 1.02 to 1.05 |
| `nat` | 49 → 39 | 1.22 to 1.28 | 43 → 44 | **0.96 to 0.99** |
| one elephant | 34 → 27 | 1.27 to 1.29 | 29 → 30 | **0.97 to 0.99** |
| VLAN | 66 → 48 | 1.38 to 1.44 | 62 → 54 | 1.06 to 1.26 |
| MPLS | 62 → 37 | 1.54 to 1.67 | 53 → 41 | 1.30 to 1.40 |
| GTP-U | 69 → 50 | 1.31 to 1.40 | 60 → 53 | 1.12 to 1.21 |

`crosstap bench` with AVX-512 and LTO, alternately on 16 busy cores, with three new seeds each. The ratios include what the nodes had gained by c91edae4.

| agents, ns a packet | 80ce08a3 | before this pass | c91edae4 | packets per CPU-second, to 80ce08a3 |
|---|--:|--:|--:|--:|
| defaults | 77, 80, 77 | 54, 55, 60 | 50, 53, 55 | 1.29, 1.29, 1.24 |
| `--packets 60` | 77, 79, 74 | | 61, 58, 58 | 1.11, 1.14, 1.12 |

## Roofline and profile
A cycle does four vector additions, or two blends, or two vector loads. Every vector result takes at least two cycles. A dependent load takes
10 ns within 512 KiB, and already 135 ns within 8 MiB, so the third cache level gave nothing on the busy machine.

At four instructions a cycle, the 400 of a packet need 28 ns. The quickest run of `bench`'s tap took just that. The rest is what a busy neighbour costs,
and it grows most in the loops that wait for memory. In `bench`, all 14 taps make their batches at the same moment. That may be why it is
slower on an idle machine, which lets them. No idle machine was at hand to prove it.

`bench`'s tap with AVX2 alone, at b7bf2f79:

| | parse | hash and find | note | log | sort | classify | look up | bits and heads | rest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| instructions before | 110 | 57 | 16 | 29 | 53 | 67 | 39 | 62 | 24 |
| after | 110 | 46 | 15 | 30 | 53 | 53 | 18 | 56 | 24 |
| ns after | 7.8 | 4.8 | 1.7 | 3.2 | 4.8 | 5.2 | 2.3 | 4.7 | 2.3 |

No stage has over a quarter, and **fewer instructions mostly saved less than half of the time that I expected**.

## Each change by itself

| change | gain |
|---|---|
| A new design of the writer: vectors find the contexts and each packet's place in one stream for the block, and lanes are copied out of that | 46 instructions, but only 0.3 to 1 ns at first |
| with a plainer loop for its table loads, and the small changes in the next row | 1.4 to 2.1 ns of the writer, with either instruction set |
| Vectors without a change of ACK or window skip those fields; words lie by symbol and not by context | 7 instructions, and no time that shows |
| Unrolled loops over a group, and a flow compared by two vectors | 12 instructions, about 0.5 ns |
| Logs are fetched 96 bytes ahead, not 256. With 1,024 shards, most had left the cache unused | full-size tap −1.7 ns, `bench`'s 0 to −1 |
| Openings and extras in pooled chunks, like rows | 96 → 90 MB for a tap in `bench` |
| **Chunks of 16 KiB for 32.** mimalloc seems to give each larger one a page of 48 KiB, all of which a huge page makes resident | 90 → 74 MB, for +0.2 ns. With the last row, first touch in `bench` 9.9 → 6.4 ns, in one run each |
| A third group, whose places in the logs are fetched while the next is parsed | full-size tap −0.4 to −2.4 ns. With 96 shards the rows' loop cost up to 1 ns, so it needs over 256 |
| Vectors without timestamps skip them | −0.1 to −0.4 ns |
| A wide symbol's fields come straight from the block, up to the last that has bits | `nat` −1 ns |
| Chunks of openings and extras twice as long | lone SYNs −1.5 ns |
| After the tables above: a long run is fetched ahead while it is transposed, and cut in longer strides | elephant −1 to −3.6 ns. It then had 1.11 to 1.16 times 80ce08a3's speed, in a busier minute |

## What failed

| tried | result |
|---|---|
| The parser's loop as a function of its own, or as an inner loop, without tunnels and calls | +0.3 to +2.4 ns |
| Frames collected in an array first. The parser's loop then has 80 instructions for 104, and no spill | the loop is no quicker, and collecting costs 1.5 ns |
| [The same with layouts found in a pass before](experiments/tap-parse-in-passes.patch), to shorten the chain of loads | +4 ns on a crowded core |
| Frames that lie in the first cache level | no gain, so the parser does not wait for them |
| Ties and extras found by vectors: the sort has 33 instructions for 49 | no gain; elephant +0.8 ns |
| [With that, references sorted in place of rows](experiments/tap-sort-references.patch) | scattering −1.2 ns, and the writer's loads and the counting take it back |
| [Heads coded in vectors](experiments/tap-heads-in-vectors.patch) | 0 to −0.8 ns, even with 10 packets a connection. Not worth 300 lines |
| [Fetching for earlier groups from the parser's loop](experiments/tap-fetch-while-parsing.patch), to hide it | full-size tap +0.5 to +3.4 ns. A fetch seems to hold up the loop until its page is found, and only a tight loop overlaps those walks |
| Fetching the logs' places within the same group; hashing inside the log's loop | no gain |
| SipHash of eight keys of both IP versions at once; scalar SipHash | +0.7 ns; no gain, and lone SYNs +2.6 |
| Groups of 128 packets; blocks of 96 or 512 | no gain |
| Classifying sixteen packets at a time with AVX2, or in three loops, or skipping empty lengths | no gain |
| A cache of 256 KiB, 1, 4 or 64 MiB for 16 | no gain. With the first three a full-size tap misses 38, 27 and 21% of its packets, for 13%. A miss costs about 40 ns |
| One line for both directions of a connection, only counted | 27% fewer misses. By estimate, the second comparison costs what that saves |

## What is left
- A full-size tap's three lists for each shard and its cache touch more pages than the TLB holds, if the host maps them in small ones. That costs 3 to 10 ns.
- Classifying takes 2 ns more with AVX2 than with AVX-512. Fewer classes would cost bytes, and only 0.08 B are spare.
- Paced taps could make their batches in turn. That might flatter `bench`, but real taps share no machine, so it was not built.
