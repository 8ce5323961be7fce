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

## Patches

### The problem
Once taps fold ordinary segments, a packet takes about 3 B on the wire, and the commit's 3.2 B were the larger part.
`tracker load full,scale=0.001,taps=14,duration=50s --shards 1 --step 2s --warm-up 0s`, with counters added to the encoder:

| part | bytes each time | B a packet |
|---|--:|--:|
| a full entry: key and lengths | 22 | 0.34 |
| its two directions and RTT | 105 | 1.61 |
| its vantages, in a fifth of the directions | 65 | 0.42 |
| its baseline, in 55% of the entries | 18 | 0.15 |
| a compact entry | 50 | 0.24 |
| **deltas** | | **2.78** |
| records in `bench`; summaries | | 0.28; 0.01 |

So it was the same busy connections, written whole every 2 s. Holes, mirror filters and the other boxes were 2% together.

### Options
| option | B a packet | |
|---|--:|---|
| whole entries (47afa8c) | 2.78 | measured |
| whole entries, packed more tightly | about 2.3 | by arithmetic: keys, sequence numbers and timestamps are random |
| the fields that can change, and a number for the rest | about 1.8 | by arithmetic; a counter costs its whole size each time |
| **the difference between the state before and after a step** (e6f4d48) | **1.45** | measured |

The table further up rejected differences, because they need every connection's previous bytes and chain the deltas. Both reasons fell.

- With a batch as long as the commit interval, a connection is touched once for each delta. So its state is laid out as numbers just before
  its packets and just after, while it is in the cache, and nothing old is kept. The serial that names it fits beside a smaller pointer to its baseline.
- A booking line changes every busy connection anyway, so it is stored whole there. A patch is written only if its whole entry
  outlives the next line. The cluster's rule for deleting deltas did not change.

The whole form is the difference from zero, so there is one encoder, and a restore applies patches to the numbers before it decodes them.
A later release can therefore apply patches whose layout it no longer writes. The deltas that a failover fetches fell from 47.1 to 23.6 MB,
and restoring them from 65 to 48 ms (one run each).

### What went wrong
The first `bench` with patches committed 3.29 B a packet, more than the 3.21 before. Its batches were still 250 ms, so a commit had up to
eight patches for a connection. A cluster keeps its batch length for life. So patches are now written only while a commit has one or two steps.

### Taking turns
Every shard stored its connections whole at the same line, so each fifth commit was over twice the mean: pack files of 19 MB among ones
of 3 to 8. A node holds its own commit and a peer's at once, and the allocator keeps the peak. Now a booking is a patch too, of 20 B, and each
shard has its own *rounds* of 16 s, shifted by multiples of the golden ratio (5739806). With eight shards the largest commit is 1.4 times the mean.

That alone saved no bytes (1.44 B a packet against 1.39), because connections that had been silent for a few seconds failed the test that their
whole entry lasts. A serial also tells whether that entry is from this round (a2f8886). One shard's kept deltas, at `scale=0.0005`:

| entry | before a2f8886: count, bytes each | after | share of the bytes after |
|---|---|---|--:|
| a step's patch | 99,712, 42 | 111,247, 43 | 44% |
| a booking's patch | 15,618, 20 | 19,485, 20 | 4% |
| a whole full entry | 34,488, 139 | 24,434, 141 | 32% |
| a compact entry | 38,299, 51 | the same | 18% |
| B a packet | 1.47 | 1.40 | |

`bench` commits 1.58 to 1.63 B a packet, records included, where the aim was 1.5. The largest parts of a patch are its masks (5.6 B), the two
fingerprints' hashes (4.6), its serial and length (4) and a new baseline (4.1), which a restore could work out instead.

Laying states out and comparing them takes 7% of a worker at 60 packets a connection. Whole entries took 6 to 8% of the tracker's time before
folding made the rest cheaper; the two were not timed side by side. Checksums, TLS and the disks get half the bytes.

### What is left
A second account, of one shard's kept deltas after 70 s of `full,scale=0.001,taps=14`, gave 1.55 B a packet. Patches were 44% of that, bookings' patches 4%, whole entries 32%,
half-open connections 18% and dormant ones 2%. No field of a patch was over 6% of the whole.

Three changes took 5% off. TSval is stored less the milliseconds of its direction's last packet, and the IP ID less the sightings, so most of them no longer change. Lanes that
move either way are signed. And a whole entry is measured from a typical state at its delta's time. A patch went from 42.6 to 39.8 B, and a whole entry from 142 to 136.

These are by arithmetic, and were not built:

| idea | share of the deltas | why not |
|---|--:|---|
| Rounds of 32 s. Nine in ten whole entries only renew one that is about to be deleted. | 15% | Deltas would be kept twice as long, and a failover would fetch and repair 60% more. |
| A restore works out a patch's baseline | 4% | It would decode over half of all connections twice. |
| IPv6 keys without their zero words | 2% | Keys would no longer be copied and skipped in bulk. |
| Widths in bytes by one shuffle, in place of varints | none | The control bytes cost what the varints' length bits do, and writing the numbers is only 3% of the tracker's time. |

[Smaller deltas](smaller-deltas.md) goes on from here.

### Fuzzing
The `connection` fuzzer ran 3.3 M inputs and the `delta` fuzzer 1 M, with assertions and no sanitiser. The second found one overflow, where a damaged count of
packets was booked. It is a panic only in builds that check overflow, and is mended.
