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
more CPU. Larger budgets later got the same [whenever they are nearly used](bursts-and-hot-spots.md). Each open capture also held about 300 KB, where 136 was assumed: it sorts its first 1,024 frames, and kept the
space afterwards. It now gives it back. Peaks were then 82% to 89% of budgets from 64 to 512 MiB, and 102%
of 32 MiB.

## Beside the peers
`scripts/beside-peers.sh`, pcap to Parquet on one thread, with every record checked, on seeds not used for tuning. Cells are
CPU seconds, and in brackets the multiple of crosstap's in the same run. crosstap and Argus are medians of three alternating
runs (seed 24); the others are one run (seed 23).

| traffic | crosstap | Argus | nfpcapd | tcptrace | target |
|---|---|---|---|---|---|
| 9.9 M packets, 100 a connection | 1.25 | 5.54 (4.4) | 6.01 (4.8) | 16.1 (13) | 5 times Argus: **missed** |
| 4.3 M packets, 10 a connection, 100 k open | 1.82 | 8.14 (4.5) | 8.49 (4.6) | 33.9 (18) | 15 times: **missed** |
| 8.6 M packets, 10 a connection, 300 k open | 3.49 | 18.7 (5.3) | 24.3 (6.6) | 80.2 (22) | 15 times: **missed** |
| 2 M lone SYNs | 1.20 | 21.8 (18) | 7.66 (7.2) | 97.2 (92) | 1.5 M a second: 1.67 M |
| 6 M lone SYNs | 4.10 | | | | 1.5 M a second: **missed**, 1.46 M; seed 23 gave 1.71 M |

Other seeds gave 3.9 to 4.5 times Argus in the first row, and 3.2 to 3.9 in the second. Before the second round these were
3.2 to 3.6, and 6 M lone SYNs went at 1.2 M a second. They take 3.1 s of user time, and the virtual machine's first touch
of memory adds 0.3 to 1.8 s, which decides whether that target is met.

No one part stands in the way. These are shares of the profile, leaving out the first touch of memory:

| traffic | kernel's copy | framing and parsing | grouping | tracker | TCP analysis | export | rest |
|---|---|---|---|---|---|---|---|
| 100 a connection | 12% | 16% | 25% | 9% | 17% | 5% | 16% |
| 10 a connection | 4% | 7% | 10% | 18% | 26% | 21% | 14% |
| lone SYNs | 3% | 6% | 7% | 37% | 1% | 31% | 15% |

The first target is 12% away. Grouping is the part to cut, and it is bound by moving 88 bytes a packet to memory and back.
The second allows about 1.1 µs a connection with 300 k open, and 3.0 are spent. The TCP analysis and export alone take more
than it allows.

## Threads
Seconds on the clock for one file, the best of three, on a machine that was still oversubscribed:

| threads | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| 100 packets a connection | 1.18 | 0.68 | 0.50 | 0.51 |
| 10 packets a connection | 1.34 | 0.88 | 0.44 | 0.39 |

Long connections still stop at 2.4 times, because a file has one reader, which takes 38 ns a packet. A second thread for the
kernel's copy could save at most a third of that. Readers that start in the middle of a file would have to guess where a
record begins, and the repair of timestamps and fragments both carry state. Neither was built. Several files do not have this
limit: with 8 threads, 140 files were read about 4 times as fast as with one.

## What the memory goes to, at 2a82eec

Files of any size and packet rate are streamed. The budget covers the whole process, and about half to two thirds of it
holds connections. When they do not fit, some are evicted: their records are still written, marked partial, and the books
say how many. Each tap needs about 250 KiB. gzip adds 80 KiB, zstd and bzip2 4 MiB, xz and lz4 9 MiB, and high compression
levels take more than is budgeted. A pipe adds up to 8 MiB. A budget too small for the taps is refused.

Three things can pass the budget. The program alone takes about 25 MiB. A capture that is out of order holds up to 8 MiB
while it is being sorted, and every capture holds its first 1,024 frames. A spool is decoded a whole step at a time, at
88 bytes a packet.
