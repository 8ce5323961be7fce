# Booking events when they happen

## The problem

Summaries were sums of records. With real TCP, a ten-minute download showed nine minutes after its loss began, and all the loss was
in its last minute. With a link dead for 55 s, every handshake seemed established, since those that kept retrying had no record yet.
The sums must now arrive within 30 s, and still be exactly once, the same from `analyze`, and equal to the records' in the end.
The budget was 2.5% of `bench` and 8% of memory.

## The choice

A booking is the difference between two records of one connection. So no counter is kept twice, revisions come out as negative
terms, and the totals equal the records' by construction. Lines lie on capture time, every 10 s, so commits and steps change nothing.

- A connection that is booked up to date keeps two bits. Its baseline is worked out from its state at its next packet.
- A lone SYN closes after 18 s, which is soon enough, so the sweep spares it and it is booked once, as before.
- A compact entry has no room for a baseline. Once booked, it books each retry at once.
- The count of a connection is corrected in its first minute until the end of the next. After that, corrections go into the present,
  or a route change would write into the first minute of every old connection.

## What was compared

`tracker load full,scale=0.0009765625,taps=14,duration=80s --shards 1`: one full-load shard, with 44,000 established connections.
The machine had a load of over 100 on 32 cores. So CPU is the tracker thread's `perf` samples over those of code that no variant
changes (decoding, merging and the fast path), from one run each. Differences of 3% or less between variants may be noise.

| variant | CPU | peak tables | deltas | longest wait, by design |
|---|--:|--:|--:|---|
| only at closing (`only-at-closing.patch` on ea38670) | 1 | 21.2 MB | 2.07 MB/s | the connection's life |
| at the first packet past the line, no sweep (`no-sweep.patch` on ad2780b) | 1.10 | 24.3 MB | 2.38 MB/s | 10 s plus the idle timeout |
| sweep, a box for each baseline (ad2780b) | 1.10 | 23.9 MB | 2.52 MB/s | 19 s |
| **sweep, baselines in an arena** (ea38670) | 1.12 | 22.6 MB | 2.54 MB/s | 18.1 s |
| the same, every 15 s (`period-15s.patch` on ea38670) | 1.09 | 22.6 MB | 2.56 MB/s | 18.1 s |

The patches are in `experiments/booking/`. Without a sweep, a connection that falls silent waits 28 s before its commit, and
nothing is saved but some delta bytes. The sweep's price is a pause of up to 33 ms a shard. A coded baseline has 27 bytes on average.
Its box cost 64, which is 13% of the tables; the arena makes that 6%. A period of 15 s may save a quarter of the CPU. It was not taken, because
dead links are judged in the same periods and that was not tested at 15 s.

`bench --profile full,scale=0.003,taps=14,duration=50s`, the first variant beside the chosen one, five pairs on the same busy machine:

| | only at closing | chosen | change |
|---|--:|--:|--:|
| packets per CPU-second, median | 4.44 M | 4.19 M | -3.9 to -7.0% |
| tables, B a connection | 224 | 236 | +5.5% |
| resident, B a connection, median | 373 | 406 | +9% |
| commit bytes a packet, median | 2.78 | 3.23 | +16% |

**That misses the CPU budget by a factor of two**, and resident memory narrowly. It includes the links' bookings. Copying and page faults
are a third of the tracker's extra time, and each of a period's five deltas repeats the baseline.

## What it all costs

Bookings, links, servers and dormant connections together were to cost at most 5% of `bench` and 15% of memory. **They miss both.**
These are five runs of the default `bench`, each beside one of 0d5078f, on a busy machine. Three are of the two changes below on
24b4a45, and two of 1bca933.

| | 0d5078f | now | change in each pair |
|---|--:|--:|--:|
| packets per CPU-second, median | 6.40 M | 5.87 M | -1.4, -5.9, -7.9, -8.1, -8.3% |
| commit bytes a packet, median | 2.64 | 3.26 | +19 to +23% |
| tables, B a connection | 204 | 231 | +13% |
| resident, B a connection, median | 485 | 644 | +18 to +42% |
| the same with `--memory 2GiB`, where no spare memory is kept; one pair of 40 s | 246 | 289 | +17% |

The pair with -1.4% ran under `perf`, and all its runs were a fifth slower. A run of 50 s fills little of the resume window;
[dormant connections](dormant-connections.md#memory-and-cpu) has the tables with it full.

The profile is flat. At 24b4a45 the nodes took 5.8 s more than 0d5078f, in a run of 68 CPU-seconds. About 1.2 s of that was in the summaries'
tables, 0.6 s in working out records again, 0.4 s in the checks for each key, and 0.3 s each in baselines, the sweep's scan and copying.

| tried | samples of 2 ms, side by side | kept |
|---|---|---|
| One row in place of four where one tap saw both directions, and one in place of two for a tap that is alone in its site. Prefetch the server's and the pair's rows. | 479 to 437 | e6820cd |
| Find the servers' measures by position, not by a column's name | 32 to 0 | e6820cd |
| Prefetch entries in the sweep's scan | 95 to 6 in its first look at an entry | d9081b6 |
| Code a baseline into room of a known size | no clear change | d9081b6 |
| Estimate 190 B for a full entry in a delta, not 160 | no change in CPU or resident memory, in two pairs | d9081b6 |
| Push in a loop where `tcp` collects taps and links into small vectors | 165 to 160 in `tracker load`, at 0.2 ms | no |

That adds up to about 0.4% of `bench`, which its runs cannot show: beside 24b4a45 they differed by +1.8, +0.4 and -0.8%.
`analyze --out` gave the same records and the same reports before and after, on `carrier,seed=7,pps=20k,duration=150s` and
`silences,seed=103`.

The guess that deltas outgrew their estimate, and so caused the copying and the resident memory, was not borne out. The larger estimate stays
because with the window full it is only 1.08 of the deltas. The summaries' time is largely cache misses, since a worker analyses many packets
between two bookings. Where the resident memory beyond the tables goes was not found.

Three ideas were not built. Keeping the sweep's record as the next baseline saves at most half of the 0.6 s, and gives every silent connection
a baseline to hold. Leaving an unchanged baseline out of deltas makes a restore join two deltas' entries, and keeps the older one for longer.
Lone SYNs cannot skip the table of servers without changing `report handshakes --by server`.

## Rejected on paper

| option | why not |
|---|---|
| Book at every commit, with no baseline in deltas | Five times the bookings, and what a gap leaves out would depend on when commits fall. |
| Take everything back at the first packet, and book it again at the line | No baseline, but the sink shows huge negative sums in between. |
| Weigh the mean RTT by samples | A 1 ms path gives 50 times the samples of a 51 ms one, so half a minute of each would average 2 ms. A connection weighs once a period instead. |
| Let a long connection's count follow its record's `partial` | When a tap stops, millions of old connections would be taken out of the present minute's handshakes. |

## Faults found

- The first booking could wait 19 s. A record's 30 s leave only 1.1 s for the disks and the upload, so it is now 18.1 s.
- A longer `idle-timeout` kept spared connections open until the next line, up to 29 s. They are now booked at the change.
- A later piece's record is partial if any earlier piece's was, so one gap left a keep-alive connection out for good. Its
  bookings now look back only over the last silence.
- A summary of a minute without records had no file to vouch for it. The record file's name now lists those nearby.
- A commit has 2.5 files where it had 2, so the outbox's limit rose from 4,096 to 5,120 to last an hour as before.

## Handshakes that are answered late

At first, a handshake that was answered after a back-off longer than the idle timeout stayed as in its first record. Since 951d4f9
a dormant attempt remembers its handshake, path, taps and scope, and later pieces replace that count by the joined row's. Both use
one function. The totals now equal the joined rows' for such connections. `analyze` on `silences,seed=203`:

| | established | `inferred` | `unanswered` | `half_open` | `no_reply` | files |
|---|--:|--:|--:|--:|--:|--:|
| before | 66.9% | 4,960 | 34,565 | 12,509 | 34,575 | 202 |
| after | 69.1% | 8,832 | 31,689 | 11,513 | 31,699 | 213 |
| `records --joined` | 69.1% | 8,832 | 31,689 | 11,513 | 31,699 | |

Two other ways were rejected on paper. Changing the handshake alone leaves an established connection `no_reply`, and out of the
rows of the taps that saw the answer. Always correcting the first minute makes each commit write into as many minutes as a back-off
lasts. So the usual rule holds: after the first minute and the next, the correction goes into the present.

It costs a byte in every dormant entry, and about six more in an attempt's. CPU was not measured.

## What remains wrong

A connection that was established in its first piece keeps that piece's path. On the same seed, reports have 11,090 `one_way`
connections where the joined rows have 9,735. Following those too would put both lists of taps into every dormant entry.

A late answer counts only if data or a FIN follows, as in the joined row.

## How it is tested

Every planned run in `conntrack`'s tests holds the bookings' totals against the records', through random failovers and eviction.
`booking.rs` also runs harsh traffic under two random plans of steps, shards and restores, and compares every row and minute.

## On an idle machine

Three runs of `bench` each, in turn, on an idle EPYC gave 4.48, 4.57 and 4.61 M packets per CPU-second at 0d5078f, and 4.28, 4.43 and
4.06 M at 24b4a45: 6% less, where 5% was allowed. Resident memory was 466 to 494 B a connection before and 606 to 642 B after: 28% more,
where 15% was allowed.

Booking also leaked into a record. `lost_between` broke ties by the order of a list to which booking appends, so the same traffic,
started 197 s later, named another link in 1 of 106,025 records. A comparison of two runs on separate machines showed it. Ties now go to the link
nearest the sender.
