# Commit interval and delta encoding

## Problem
Commit traffic was estimated at 150 to 450 MB/s a node in the burst, against disks that sync 390 MB/s. It was expected
to be the first limit, and the burst was expected to be the cause.

## Interval
`tracker load full,scale=0.001953125,duration=44s --warm-up 28s --shards 2 --commit 500ms,1s,2s,4s`, and the same with
`syn-burst`. A shard holds 44,000 established and 50,000 half-open connections, or 138,000 in the burst. Twenty nodes have
51 shards each, and each also stores as many second copies. CPU times are from one run on a busy shared machine.

| interval | MB/s a shard | in the burst | MB/s a node, burst, both copies | bytes a record | ns a packet | ns a record | kept deltas | restore |
|---|---|---|---|---|---|---|---|---|
| 0.5 s | 5.97 | 6.13 | 628 | 2,122 | 7.1 | 2,154 | 107 MB | 82 ms |
| 1 s | 3.42 | 3.59 | 368 | 1,216 | 4.0 | 1,230 | 61 MB | 62 ms |
| **2 s** | 2.04 | 2.21 | 226 | 727 | 2.3 | 684 | 37 MB | 49 ms |
| 4 s | 1.28 | 1.45 | 148 | 455 | 1.5 | 441 | 26 MB | 42 ms |

The guess was wrong: the burst adds 8%. A lone SYN is written once, in 35 B. The bytes are the 24,000 established
connections that change in every interval, at 154 B each. Two seconds fits the disks and one does not leave room. Four
would save a third, for two more seconds of delay on every record and acknowledgement.

## Encoding
`experiments/tracker`, `delta-encodings`, on the 2 s deltas above. Writing them takes about 130 ns an entry.

| encoding | bytes | in the burst | more CPU an entry |
|---|---|---|---|
| **changed entries, whole, in the connection's own varint form** | 100% | 100% | - |
| with LZ4 | 81% | 81% | 290 to 350 ns |
| with zstd, level -1 | 77% | 76% | 270 to 310 ns |
| with zstd, level 1 | 72% | 71% | 340 to 390 ns |
| a number for the key, and only the bytes that changed | 63% | 66% | 230 to 310 ns |

Each triples the CPU time to save a third at most: keys, sequence numbers and timestamps are random bytes. The last also
needs every connection's previous bytes in memory, and chains deltas so that old ones cannot simply be deleted.

## Removals
A restore must not bring back an exported record. Overdue entries need no mark, since the restore drops them by time.
Eviction is exactly oldest first, so one time per delta stands for all evicted half-open connections, and another for the
open ones. Only closed connections, ties, and the few that leave for other reasons are listed by key.

## Restore
Applying deltas oldest first decoded a busy connection nine times, and took 160 to 180 ms a shard. Newest first, with a
length before each entry so that older versions are skipped, took 53 ms, for one more byte an entry.
It also never holds more than the result and the listed removals.
