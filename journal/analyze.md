# One process, files of any size

## Problem
`analyze` has to give the cluster's records within `--memory`, for a thousand files, at any packet rate, and for captures
whose clock stands still. It should also be 5 times as fast as Argus at 100 packets a connection, and 15 times at 10.
The machine is that of [slice-codec.md](slice-codec.md).

## Rounds, not steps
The obvious design is a tap's batcher for each file. But a step is as large as the traffic makes it: 250 ms of a SYN flood
is hundreds of megabytes, and a capture with equal timestamps is one endless step. Records do not depend on batch length, so
`analyze` cuts by count. Each tap reads ahead in proportion to its part of the last round, and a round takes every packet
that no unread one can precede, even if that splits a microsecond. A round is analysed while the next is read.

| packets in a round | 8 k | 32 k | **262 k** | 1 M |
|---|---|---|---|---|
| user seconds, 9.6 M packets at 100 a connection | 1.45 | 1.24 | **1.15** | 1.38 |

Small rounds were expected to win by staying in the cache. They lose more through short runs, since each run costs a
look-up in the tracker. Reading just before analysing, so that the packets are still cached, changed nothing.

There are always 64 shards, with an unkeyed hash and equal budgets, so that the order of records and any evictions do not
depend on the threads. The price is that traffic aimed at one of them is evicted early, though visibly.

## Slices or packets
| design | CPU seconds, the same file | commit |
|---|---|---|
| code each round as slices, as a cluster does | 1.9 to 2.1 | 9e4b465 |
| give the tracker the parsed packets | 1.45 | eef9e30 |
| copy each block into shard order while it is cached | 1.35 to 1.45 | 8d5679e |
| index each block by shard; workers do it if taps are few | 1.3 to 1.45 | |

Coding and decoding were 45% of the first. The tracker now has a second entrance, and a property test holds the two to the
same records. Copying gained nothing that could be told from the noise, and it loaded the one thread that reads a file: with
8 threads that file took 0.72 s, against 0.59 s with the index.

## Second round
User seconds on one thread, medians of three or six runs, each row run beside the one that it changes. System time is left out here: on this virtual machine the
first touch of memory costs between nothing and 1 s a run, depending on what ran before.

| change | 10.1 M packets, 100 a connection | 4.3 M, 10 a connection | 6 M lone SYNs |
|---|---|---|---|
| before | 1.27 | 1.52 | 3.79 |
| the plain-frame parser, and the cluster's faster tracker | 1.11 | 1.51 | 3.87 |
| keys compared in a list of their own; the last connections close without the index | 1.08 | 1.50 | 3.59 |
| blocks in shard order | 1.11 | 1.44 | 3.37 |
| hashing in a loop of its own; keys in groups of like shape; summaries add whole rows; blocks sorted in place | 1.06 | 1.26 | 3.29 |
| **half-open records built in place** | **1.08** | **1.26** | **3.12** |
| *not kept:* the fifth row with the index in place of shard order | 1.09 | 1.33 | 3.58 |
| *not kept:* the fifth row with blocks of 1,024 packets | 1.12 | 1.31 | 3.45 |

So copying into shard order, rejected above, came back. It still gains nothing on long runs, where the copy costs what it
saves. But with an index each of a shard's packets lies on a page of its own, and the tracker returns to every key five
times. The workers do the sorting, so the reader is no busier. Peak memory at budgets of 32 to 256 MiB did not change.

## Memory
Tables that kept their budgets were not enough. With `--memory 64MiB`, 32 threads and 6 M SYNs, the process reached 243 MB.

| change | peak resident, MB |
|---|---|
| glibc, 32 threads, each with its own heap | 243 |
| glibc, one thread | 67 |
| mimalloc, one thread | 89 to 98 |
| and no huge pages | 80 |
| and no delay before freed pages are returned | 65 |
| **and larger reserves** | 54 to 57 |

So a budget allows one thread per 64 MiB, and under 2 GiB the allocator keeps nothing in hand, which costs about a quarter
more CPU. Each open capture also held about 300 KB, where 136 was assumed: it sorts its first 1,024 frames, and kept the
space afterwards. It now gives it back. Peaks were then 82% to 89% of budgets from 64 to 512 MiB, and 102%
of 32 MiB.

## Beside Argus
`experiments/beside-argus.sh`, seed 77: CPU seconds, median of three alternating runs, pcap to Parquet on one thread.

| traffic | crosstap | Argus | ratio | target |
|---|---|---|---|---|
| 9.9 M packets, 100 a connection | 1.72 | 5.54 | 3.2 | 5: **missed** |
| 4.3 M packets, 10 a connection | 1.60 | 5.73 | 3.6 | 15: **missed** |
| 2 M lone SYNs | 1.21 | 22.95 | 19 | 1.5 M a second: 1.65 M |

Seed 78 gave ratios of 3.6 and 3.2. With 6 M lone SYNs the rate falls to 1.2 M a second, so that target is met only for
the smaller table.

No one part stands in the way. At 100 packets a connection, reading and parsing take a quarter, grouping a fifth, and the
tracker and the TCP analysis most of the rest. At 10, export, the tracker, the TCP analysis and the kernel take about a
fifth each, and reading and grouping 14% together. The target of 15 allows 700 ns a connection, and export alone takes
about that.

With 8 threads, 140 files were read about 4 times as fast as with one, and 6 M lone SYNs too. One file of ordinary traffic
stops at about 2.3 times, because it has one reader. The machine was oversubscribed throughout, so these are lower bounds.
