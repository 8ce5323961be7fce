# Sieving a joined search

## Problem
A click on the heat map is a joined search by tap pair. It took 3.5 s for 24 minutes of a lightly loaded cluster, and for an hour the console gave up after 6 s.
Only addresses, ports and times narrowed its two passes, because the other filters judge the joined row. So it decoded every record twice: 14 CPU-seconds for
5.9 M records, where the same search without `--joined` took 0.9.

## Options
| Option | Verdict |
|---|---|
| Filter the pieces by tap, then look up the rest of each connection | Not built. A row can pass though no piece does, as when one piece has the client's tap and another the server's. A look-up also reads every footer again for each batch |
| **Let each pass name what it may need, as alternatives of column tests** | Chosen. The first pass takes what is not surely a first piece. The second takes what passes alone, what began when a held piece says, and a NAT's legs. The joining itself is unchanged, and ClickHouse and the open pieces go unsieved |
| Let all of a NAT's legs through | Kept only with `--to` or `--port`, where the leg with the wanted tap may not be the one that is found. Otherwise that leg leads to the pair |
| **In the console, search the last 1 to 2 minutes, then the last 8 to 9, then all** | Chosen. It shows 200 rows, so more than that in a recent part is the answer. Not with `to` or `retransmitted`, where a late row can pass by an earlier piece |
| **Put only the rows that stay into words** | Chosen. Rows come oldest first, so each used to be explained and then pushed out. Not timed by itself |

## Figures
`records --joined --active` for the busiest asymmetric pair of 140 taps, on four cores of a machine that was busy with other work, so wall times are high. One run each. The
sorted rows were the same before and after.

| Sink | Records | Rows | Before | After |
|---|---|---|---|---|
| An hour of `demo`, replayed at full speed into 327 files, with `--established` | 5.9 M | 30,358 | 8.8 s, 14.2 CPU-s | 0.74 s, 1.3 CPU-s |
| 10 minutes of `demo,nat=30%` | | 19,730 | 11.4 s, 13.4 CPU-s | 1.2 s, 1.6 CPU-s |
| 12 minutes of `demo`, live, in 1,045 files | 1.2 M | 33,826 | 3.4 s, 6.0 CPU-s | 2.1 s, 3.7 CPU-s |
| An hour of `silences` | 2.4 M | 34,466 | 9.2 s, 12.1 CPU-s | 8.2 s, 10.3 CPU-s |

The same hour with a short `commit-interval` has 3,025 files, where a live hour would have 5,400. Three runs each, with `--established`:

| Search of that hour | Unsieved | Sieved | And the last minutes first |
|---|---|---|---|
| `records`, the busiest pair | 18.4, 25.0, 34.1 s | 4.0, 4.1, 8.6 s | |
| Console, the same | not run; with 327 files it gave up after 6 s | 4.0, 4.1, 4.6 s | 0.77, 0.78, 1.3 s |
| Console, with `to` | | | 3.4, 3.4, 3.7 s |
| Console, a pair without connections | | | 2.9, 3.5, 3.9 s |

So the target of 2 s is met for a busy pair in the console, and missed where all files must be opened. An earlier build had written these sinks' summaries, and the later
builds could not decode them, so reading them for pauses is not fully in these times.

## What is left
- A live cluster of three nodes writes 90 files a minute, however light its load. Opening them is then the cost: about 2 ms each for two passes and the audit, spread over
  footers, page faults and hand-overs between threads, with no entry over 15% of the profile. Fewer files or an index by tap would be needed.
- Where most records are later pieces, as in `silences`, the first pass still decodes and holds them all.

`sieves::*` in `crates/report` holds sieved searches to unsieved ones.
