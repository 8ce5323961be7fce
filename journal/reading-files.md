# Reading files less often

## Problem
80ce08a3 read each byte of 140 small files five times, and each byte of 140 files of 8 MB ten times. `analyze` and `demo` should be twice as
fast on them, and `analyze --threads 1` five times as fast as Argus. [Many files](many-files.md) has the earlier work and describes the sets.
`medium` is `large` with 200 copies, so that most files are too large to be looked at whole.

The fixes up to 65e8591a had already brought small files down to 2.1 readings, and medium ones to 4.1 in `analyze` and 7.0 in `demo`.

The machine was a heavily loaded Zen 5, with two cores for these runs and the files in memory. Equal runs differ by a fifth. Both older builds
have LTO, and the new ones do not.

## Roofline
The profile of `analyze` on `whole` at 65e8591a, 3.6 M packets in 423 MB, in ms:

| first touch of memory | kernel's copy, twice | parsing and the sample | search for tunnels | first reading | unwatched taps | sorting, tracker, export, rest |
|--:|--:|--:|--:|--:|--:|--:|
| 534 | 179 | 177 | 71 | 53 | 50 | 655 |

One copy of a frame from the page cache takes 25 ns, and its framing about 5. So one reading allows 33 M packets a CPU-second, and two allow 17 M.
We reach 4 M. The second reading is a tenth of the time. The blocks that wait in memory cost more than that, since this virtual machine takes up to
2.5 ms for the first touch of a MB.

## Changes
Each gain is that of its own functions in the profile, or of the bytes read, since most are below the noise of a whole run.

| change | gain |
|---|---|
| The search for tunnels uses the quick parser once it has found plain TCP. | 71 ms to about 20 on `whole` |
| The first reading keeps one order, not two, while there is one interface. | 53 ms to 33 |
| A record's unwatched taps are listed without branches or regrowth. | 50 ms to 17 |
| The first reading leaves bookmarks, where a search for a clock's step enters a plain file whose frames are in order. | On `medium`, 4.1 readings to 2.7 in `analyze`, and 7.0 to 4.3 in `demo` |
| A tap that the first reading found without a long silence is not searched for steps. | 4.3 readings to 4.0 in `demo` on `medium`, where most taps have one |
| `demo` reads its files while its nodes start. | 3.27 s to 2.73 on the clock, with the first three rows and the quicker poll below |
| `demo` and `replay` foresee steps in bursts and on all cores, and give up huge pages before they make batches. | not measured alone |
| A live pipe of one interface gives its frames in bursts. | The reader's own loop, 29 ns a frame, left the top of the profile. |

On 297 inputs the records, messages and exit codes of `analyze` equal those of 65e8591a. They are the lab and public captures, small cases,
three sets of 140 files, and `medium` with a step of 3 s in seven taps. Both builds correct five of those steps.

## What failed
Median CPU seconds, each beside the build that it changes.

| attempt | before | after |
|---|--:|--:|
| `analyze` on `whole` streams the files and keeps no blocks; 105 MB for 243 | 1.20 | 1.20 |
| `analyze` without huge pages, on `whole` | 1.20 | 1.11 |
| the same on `medium` | 3.50 | 3.96 |
| `demo` without huge pages in any process | 2.52 | 2.59 |
| `demo` with nodes that keep no spare memory | 2.52 | 2.59 |

Polling the nodes every 20 ms in place of 100 took 0.1 s of `demo`'s CPU, and can save only 0.16 s on the clock. It was not kept.

## Not built
- **One reading.** The first decides the tunnel depth, the sorter's size, the drops and the grouping, and any frame can change them. Records of a large file
  would have left by then. Small files could be sampled during the first reading, on the guess that each is a tap. By the profile that saves
  5%, or 20% with gzip. But it wastes the work on a rotation, and `demo` has no hash key yet.
- **Slices in place of blocks.** They would be a tenth as large and use the cluster's own reader. But a large file's steps never become blocks,
  so it would only gain a coding and a decoding. A round may also end within a block, so a slice would have to be split by time.

## First result
Format 3, rows and spans are included, as first built. Multiples of 80ce08a3's speed by CPU, and in brackets on the clock, from `scripts/many-files.py`.
The first three sets have a new seed and are medians of three alternating runs. `medium` has the seed used for tuning, was timed without the script, and its `demo` ran once.

| set | `analyze`: 80ce08a3, s | 65e8591a | now | `demo`: 80ce08a3, s | 65e8591a | now |
|---|--:|--:|--:|--:|--:|--:|
| `whole` | 2.13 (1.52) | 2.0 (2.7) | 2.5 (2.9) | 4.19 (4.28) | 1.3 (1.3) | **1.4 (1.5)** |
| `small` | 2.61 (1.99) | 2.4 (3.1) | 2.6 (3.2) | 4.33 (4.73) | 1.4 (1.5) | **1.4 (1.5)** |
| `whole-gzip` | 3.56 (2.21) | 1.9 (2.2) | 2.5 (3.0) | 4.54 (4.26) | 1.3 (1.3) | **1.6 (1.5)** |
| `medium` | 7.99 (5.75) | 2.6 (3.2) | 3.4 (3.8) | 11.89 (9.66) | 1.9 (1.8) | 2.4 (2.6) |

Bold figures miss the target. With only 20 frames in each file, `demo` still takes 1.2 s of CPU and 2.1 s on the clock, and the target allows 2.1 of each.
Its profile on `whole`, in ms:

| kernel, mostly sockets and switches | packets | first touch | cryptography | messages | kernel's copy | allocator and copies | seeding the random generator | rest |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 584 | 549 | 257 | 257 | 203 | 188 | 141 | 120 | 238 |

Beside Argus, by `scripts/beside-peers.sh` on a new seed, in CPU seconds as medians of three:

| traffic | crosstap | Argus | |
|---|--:|--:|--:|
| 100 packets a connection | 1.92 | 8.96 | **4.7x** |
| 10 a connection, 100 k open | 2.10 | 9.32 | **4.4x** |
| 10 a connection, 300 k open | 3.96 | 26.78 | 6.8x |

One file of 3.8 M packets took 0.83 s of CPU, 1.22 s through a pipe with its writer, and 2.05 s as gzip, which is inflated twice. That was before rows and spans.

## Rows in blocks, and the fixed costs of `demo`
The profile of `analyze --threads 1` on one generated file with 100 packets a connection, in percent:

| kernel's copy, twice | first touch | parsing | first reading | sorting rows into segments | segments into columns | logs, tracker, export, rest |
|--:|--:|--:|--:|--:|--:|--:|
| 16 | 12 | 8 | 4 | 4 | 4 | 52 |

With 10 packets a connection, inference and tables take over 30%, first touch 16% and export 14%. First touch varies from 1% to 22% between runs.
So the copies on the way to the tracker can give 8% at most, and one reading in place of two 12%.

Each attempt beside the build before it, as medians of three to five. Equal runs differed by up to a half.

| attempt | before | after | kept |
|---|--:|--:|---|
| A new design: blocks and sorted runs hold rows of 32 bytes, and the batch is filled straight from those. CPU s on that file | 2.74 | 2.59 | yes |
| the same, resident MB on `whole` with one thread | 219 | 169 | |
| With that, the sort fetches the log's next chunk, and rows without an extra have a path of their own. CPU s, beside segments | 1.73 | 1.47 | yes |
| Reads that are aligned, or of 32 or 256 KiB. ms for one reading of 884 MB, by a bare loop | 246 | 239 to 254 | no |
| AWS-LC is seeded by the kernel and RDRAND, not by CPU jitter. ms of `demo`'s profile | 100 | not built in | yes |
| A new cluster's founder asks for pre-votes at once. Seconds of `demo` on the clock | 2.19 | 1.64 | yes |
| `demo` with 24 shards for 96, CPU s | 2.25 | 2.18 | no |
| with 12 | 2.25 | 2.06 | no |
| with 12, and one worker in each node | 2.25 | 2.09 | no |

The third row overstates its gain. In the profile, sorting and filling together take as long as before, beside parsing. Rows are kept for their memory.
Twelve shards would leave a larger machine or `--nodes` without work, for a gain within the noise.

`demo` on 140 files makes 420 TLS handshakes, with about 0.25 s of cryptography. They stay, since every tap has its own certificate, as in a real cluster.

## Second result
By the same two scripts, on the new seed 8317, with under 0.1% of steal time. The build also has links that join small messages in one write.
The files' rows are multiples of 80ce08a3's speed by CPU, and in brackets on the clock, on two cores. They are medians of seven runs with LTO. All others are of three.

| | without LTO | with LTO, as released | CPU s with LTO | the other's |
|---|--:|--:|--:|--:|
| `analyze`, `whole` | 2.7 (2.5) | 2.6 (3.2) | 0.60 | 1.54 |
| `analyze`, `small` | 2.5 (3.2) | 3.0 (3.8) | 0.92 | 2.77 |
| `demo`, `whole` | **1.66 (1.91)** | **1.78 (1.92)** | 1.92 | 3.41 |
| `demo`, `small` | **1.97** (2.04) | 2.03 (2.36) | 2.39 | 4.86 |
| beside Argus, 100 packets a connection | **4.8** | **4.9** | 1.29 | 6.33 |
| 10 a connection, 100 k open | **4.4** | **4.4** | 1.86 | 8.28 |
| 10 a connection, 300 k open | 7.2 | 5.3 | 4.67 | 24.89 |

Bold figures still miss. By the profiles, what is left is one reading in place of two, and a cheaper export of short connections.

## Third result
With [the second pass over the tap](tap-speed.md), at c91edae4 with LTO, seed 4242, on a far busier machine. The files' rows are medians of five, and Argus's are three pairs.

| | multiple by CPU |
|---|--:|
| `analyze`, `whole` and `small` | 2.67, 2.72 |
| `demo`, `whole` and `small` | **1.50, 1.98** |
| beside Argus, 100 packets a connection | 5.2, **4.6, 4.9** |
| 10 a connection, 100 k open | 5.5, 5.0, **4.1** |

Both targets are still missed. `demo` on `whole`, in ms of 2,330:

| reading files, in the kernel | other work of the main and the taps' threads | TLS, mostly handshakes | other work of the network's threads | nodes' workers | rest |
|--:|--:|--:|--:|--:|--:|
| 297 | 601 | 256 | 801 | 281 | 94 |

- [Counting routine frames in registers](experiments/files-routine-frames.patch) in the first reading, with pcap's byte order as a constant, gained nothing in eight pairs on one core. Not kept.
- A file's identity is now hashed through 64 KiB and not 1 MiB. That was not timed alone. The hash itself takes 27 ms, and stays, since a cluster knows a recording by it.
