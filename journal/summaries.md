# Summaries, and how reports stay fast

## The problem

A report over an hour of 140 taps must take under 2 s, and equal the same question asked of 10 billion records, also after
a node has failed. Summaries must cost under 5% of the system's CPU, about 2 µs a connection.

Summaries are written by each commit beside its records, so they share the records' exactly-once guarantee. In version 1 they were
sums of records; [booking](booking.md) has since replaced that. But 21 nodes committing every 2 s make 38,000 files an hour. With up to 20,000 tap pairs, one
is 560 kB. Reading one minute's 630 files takes 1.9 CPU-seconds, so an hour would take about two minutes.

## What the rows are keyed by

A single table keyed by both directions' sets of taps and both prefix groups would answer every filter. Its size has no
bound, though: with per-packet spraying it nears a row for each connection. So there are five separate tables (total, tap,
site, pair, group), each bounded by the number of names. This was reasoned, not built. The price is that a group cannot be
split by tap, and `report` says so rather than guess.

There are no percentiles, since a histogram for each pair would multiply the files. A ready query gives them from records. The other rows [have since got them](next-questions.md).

## Roll-ups

Every 10 s the leader merges each recent minute's files into one that lists their names. A reader lists the minute's folder,
takes the roll-up that covers most, and adds whichever files it does not name.

| option | why not |
|---|---|
| Delete files once rolled up | Two leaders could each cover and delete overlapping sets, and no reader could then count each file once. An outbox may also publish a file again. |
| Roll up only finished minutes | The last one or two minutes would cost a report 2 to 4 CPU-seconds. |
| Trust a roll-up without listing | A node that returns after an outage publishes into old minutes. |
| Keep the sums in Raft | Megabytes a second through the log, and reports would need a running cluster. |

These were rejected on paper. What is left needs no lock, no conditional put and no leader that is sure of itself. The
tests race two roll-ups, a reader and a repeated publication, in a directory and in SeaweedFS.

`cargo run --release -p crosstap-report --example hour`, 8 cores of a busy Xeon virtual machine, warm cache, three runs each.
The sink has 37,905 summaries and 60 roll-ups, and the last 105 files are not rolled up. Version 2 was timed at d9081b6, with a load of
40 to 60 on the machine's 32 cores. The two versions did not run side by side.

| | version 1, directory | SeaweedFS on loopback | version 2, directory | SeaweedFS |
|---|---|---|---|---|
| `asymmetry`, 19,723 pairs | 0.38 to 0.40 s | 0.59 to 0.65 s | 0.97 to 1.08 s | 1.58 to 1.78 s |
| `loss`, `taps` | 0.16 to 0.18 s | 0.33 to 0.47 s | 0.54 to 0.57 s | 0.88 to 1.10 s |
| `handshakes`, `loss --by minute` | 0.05 to 0.07 s | 0.24 to 0.35 s | 0.57 to 0.67 s | 0.93 to 1.13 s |
| `rtt` | 0.05 to 0.07 s | 0.24 to 0.35 s | 0.12 to 0.16 s | 0.60 to 0.62 s |
| `loss --by link`, `--by server` | | | 0.59 to 0.84 s | 1.09 to 1.16 s |
| rolling up 10 s of commits | 0.35 CPU-s | 0.36 CPU-s | 1.30 CPU-s | 1.23 CPU-s |
| a commit's summary; a roll-up | 0.56 MB; 1.3 MB | | 1.08 MB; 2.3 MB | |

Little is left of the 2 s. Beside three runs of `bench`, `asymmetry` from SeaweedFS took 1.74 to 2.00 s.

Generated traffic fills fewer pairs. With `bench --nodes 1 --profile full,scale=0.003,duration=120s`, the commits' summaries had 4.4 MB at
0d5078f and 12.4 MB at 24b4a45. So there they nearly tripled.

A distant store adds its latency, and the 250 MB that such a report fetches. That was not measured. Time grows with the
range, so a month takes minutes; [digests](digests.md) have since changed that.

## Cost on the workers

In version 1, summaries added 50 ns to a lone SYN, 150 ns to a record of the full-load mix and 470 ns where all carry data
(parquet-encoding.md has the runs). The first version added each record to four or more hash tables, and took about a quarter
of a lone SYN's export. Now an unanswered SYN at one tap goes into one array slot, which is copied to the four tables at the
cut. With that change, and adding only a direction's non-zero counters, made-up SYNs went from 405 to 344 ns in all.
Tables are encoded and started afresh at 1.5 MB, which bounds a worker's memory.

In version 2 a connection books several times, and also to a server and to links. `perf` finds 1.3% of `bench`'s CPU time in adding
bookings to the tables, where version 1 had 0.5%. The `encode` example at d9081b6 takes 320 ns for a made-up SYN, 680 ns for a record of its carrier
mix and 1,600 ns where all carry data, with Parquet. [Booking](booking.md#what-it-all-costs) has what was tried.

## Faults found

- Taps' drops are sampled as running totals, and a total that falls is read as a restart. A new leader that had not yet heard
  from an agent recorded zero, so the agent's earlier drops would have counted twice. Unknown totals are now left out.
- A prefix list with bare carriage returns was read as one comment, and `pool #1` and `pool #2` as one group. Both were silent.

## Clock offsets

For each ordered pair of taps the summaries keep the least delay from a packet to its answer. Minima merge exactly, and they
bound the offset, whereas a mean of the two sides' RTTs mostly measures how far away the servers are. On the lab's
`clock-offset` captures, where the truth is 25 ms, the estimate is 26.2 ± 7.8 ms.
