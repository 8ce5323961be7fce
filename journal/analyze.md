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

## Third round: folding
Once taps fold, `analyze` must fold alike to give the cluster's records. So it now runs the tap's own `Feed`, with a cutter of its own in
place of the batcher (70c07c9). The tracker takes the folder's runs without the codec. That replaces the blocks of packets described above.

A round must end on a line between two windows of folding, so the taps read up to a common time, which is chosen from the last round's bytes.
A window that does not fit the memory is cut short. Then a few more segments stay whole than in a cluster. A tap without a clock folds nothing, and
is cut at any size.

User seconds on one thread of a loaded Zen 4 EPYC, medians of three:

| | 9.7 M packets, 100 a connection | 4.3 M, 10 a connection | peak MB of the second |
|---|---|---|---|
| ea96e91 | 0.86 | 1.02 | 255 |
| before folding (e6f4d48) | 1.16 | 1.39 | 274 |
| folding, rounds of 4 MB | 0.99 | 1.61 | 295 |
| a public hash for SipHash; one thread analyses a round before it reads the next | 0.93 | 1.56 | 293 |
| **rounds of 16 MB** | **0.78** | **1.46** | 298 |
| *not kept:* rounds of 48 MB | 0.75 | 1.43 | 340 |
| *not kept:* rounds of 128 MB | 0.79 | 1.35 | 477 |
| *not kept:* 16 MB, and keys not sorted by shape | 0.81 | 1.52 | 305 |

With 140 files and few connections, the size made no difference to the time. So rounds grow with the connections, from 4 to 16 MiB.

Folding does not pay on short connections. Little folds, and each packet still passes through its direction's entry. Beside Argus, as medians of three, on seeds not used for tuning. Cells are
crosstap's CPU seconds, and Argus's as a multiple:

| traffic | seed 4711, rounds of up to 48 MiB (412c269) | seed 5813, at 48d8e79 |
|---|--:|--:|
| 100 packets a connection | 0.95, 6.4x | 1.20, 6.4x |
| 10 a connection, 100 k open | 2.23, **2.6x** | 1.97, **4.4x** |
| 10 a connection, 300 k open | 4.11, **4.7x** | 3.81, 6.5x |
| 2 M lone SYNs | 1.86, 12x | not run |

Argus itself took 30 to 45% longer in the second series, which had other work beside it, so that series flatters the short connections.

The target of 6 times is missed at 10 packets a connection. With 100 k open it allows about 2 µs a connection, and 3.3 to 4 are spent. Reading, folding and grouping take a quarter
of that. The rest is TCP analysis, tables and export, where no function has more than 7%.

One file still has one reader, which now also folds, so more threads gain less than they did: three took 0.92 s on the clock for one's 1.11, where ea96e91 took 0.76. Windows fold independently, and could go to different threads.
Only the watch for darkness and fragments carry state across them. That was not built.

Peaks with `--memory 64MiB` were 54 MB for 2 M lone SYNs, 51 MB for a clock that stands still, and 56 MB for 140 gzip files. The last was 74 MB
while every tap kept room in each of its 64 shards' lists. A tap with a small quota now gives that back.

## Fourth round: the driver
For short connections `analyze` was still far from 6 times Argus, so we looked for what the driver itself wastes. User seconds on one thread of a busy Zen 4,
medians of five alternating runs, and peak MB. Each row ran beside the one that it changes, and the two halves are from different commits.

| | 4.3 M packets, 10 a connection | 2 M lone SYNs | 9.9 M, 100 a connection |
|---|--:|--:|--:|
| before | 1.45, 304 | 0.99, 314 | 0.84, 116 |
| **the first files hold 8 MiB, not 32** (b80c110) | 1.46, 265 | 0.98, 291 | 0.86, 116 |
| *not kept:* and the folder is emptied every 2 MiB, to stay in the cache | 1.53, 233 | 0.99, 275 | 0.92, 97 |
| *not kept:* rounds of 8 MiB | 1.57, 252 | 0.99, 263 | 0.90, 122 |
| with the faster SYNs of tap and tracker, and no search for equal keys in a step of one tap | 1.49, 300 | 0.72, 217 | 0.82, 126 |
| **workers sort their own shards of a large step; no block** (7022ba8) | 1.45, 234 | 0.71, 198 | 0.85, 125 |
| *not kept:* and rounds of 48 MiB | 1.40, 324 | 0.70, 198 | 0.79, 189 |

With 16 shards in place of 64 the first column was the same, and with 256 it was 11% slower. Giving the tracker a step's keys 1,024 at a time, and laying each key's first run
beside it ([patch](experiments/runs-in-chunks.patch)), changed the tracker's share of the profile by under 3%, and were not kept.

Memory counts more than user time suggests. This virtual machine returns free memory to its host, and touching it again after a few idle seconds took 2 to 3 ms a MB:
0.6 to 0.85 s of a 2.2 s run. Without huge pages that was 0.26 s, but user time rose by 0.1 s, and warm runs lose more.

A fast path for short connections in `tcp` (1bed834) then took the first column to 1.28 s. Its profile at bc20cc6, in ms, without the first touch of memory:

| TCP inference | parsing, folding and other vector code | tables | export | copies, allocator and the rest | kernel | driver |
|--:|--:|--:|--:|--:|--:|--:|
| 402 | 369 | 313 | 174 | 216 | 103 | 5 |

No function has 5%. ea96e91 does not fold and infers less, and is still a fifth faster on this traffic.

At 0737fad, on new seeds, it was 7.1, 5.6 and 5.8 times as fast as Argus on the three kinds of traffic, and 1.43 times ea96e91 on lone SYNs. So 6 times
is still missed at 10 packets a connection, and 1.5 times on SYNs, each by under a tenth.

**Not built: folding one file on several threads.** With 100 packets a connection the reader still has half of the work, so threads give at most twice the speed. Four times needs
windows folded side by side, and the watch for darkness and the fragments joined across them, with the same result as an agent's.

**A sparse capture.** 10,000 connections in 10,000 minutes make a summary file in a folder of its own for each minute, and each took three syncs: 14 s in all. Now 256 files
or more are staged, the file system is synced, they are renamed, and it is synced again (b236d20). That took 0.67, 0.91 and 2.5 s on a busy disk, and 0.28 s in memory. One file for many
minutes would be faster still, but changes the sink's layout and every reader.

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
