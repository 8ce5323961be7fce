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
- A connection is [counted once](#counting-once), and only an attempt's count is ever replaced.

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

## Counting once

### The problem

Up to 0209a84 a connection was counted at its first line, and three rules corrected that. A *short* one was taken back and booked anew,
a *young* one was corrected in its first minute and an older one in the present, and a later piece *recounted* its attempt. A review
with small captures found what they cost:

| capture | 0209a84 | ee74b9d and e7603f8 |
|---|---|---|
| 100 clients get through 63 s after their first SYN | 17% established in their first minute, 600% two minutes later | 100% in both |
| a SYN with data, retried and never answered | `inferred` | `unanswered` |
| the retry at 63 s is refused; or completes without data | `unanswered`; `unanswered` | `refused`; `inferred` |
| a download leaves tap a, and loses 60 segments three minutes later | 60 at a, and 60 at b | 0 at a, and 60 at b |
| a spike to 150 ms, in a connection that once had 160 ms | `rtt_max_us` 21,300 | 150,000 |
| frames of ten segments, 0.8% retransmitted | 3.6% | null |

### The choice

The count waits for the last line within 18.1 s of the first packet, or for the close. The connection is then at least 8 s old, and
nearly always shows the handshake and path that its record will have. So there is nothing to correct, and a short connection is booked once
unless it crosses a link or a minute. Those book their traffic early, and keep a baseline until they are counted.

The aim was events that are only added: attempted, established, refused. **One replacement is left**, that of an attempt which gets
further. It always goes into the attempt's own minute and rows, so no range of minutes and no prefix of the commits has a count below zero.
These ways round it were rejected on paper:

| option | why not |
|---|---|
| Each event in the minute in which it happens | That is the 600%. |
| Each event in the first minute, at the taps of its time, with `unanswered` as the rest | The attempt is in the row (a, none) and its success in (a, b). So a's pair stays unanswered for ever, and b has successes without attempts. Remembering the attempt's rows cures that, and is the replacement under another name. |
| Count only final results | A dead server would show after a back-off of two minutes, not within 30 s. |
| A late success is a new attempt | The totals would no longer be those of `records --joined`. |

I had rejected the first minute before, because a commit then writes into as many minutes as a back-off lasts. That is only a few, since an established connection
is never replaced. Traffic stays signed, because later packets do revise a cause of loss, and the sums must equal the records'.
If two records turn out to be one connection, the older inherits the other's baseline, so no traffic is taken back. The other's count is,
in the rare case that it had one.

A record counts the retries of a handshake that succeeds as retransmissions. That change fell into the minute in which the path had healed. Moving it
to the minute of the previous booking failed: retries span minutes, and a test got 3 and -3. Now all of an attempt's retries are in its first minute.

| also new | why this way |
|---|---|
| A flag in each vantage says that it has shown nothing since the last booking | "Active" would not do: a sprayed direction retires and rejoins taps within a period. The flag is in a byte that each packet resets anyway. |
| A connection keeps its period's two extremes of RTT, in 8 more bytes | Its extremes of all time cannot be reset, since sampling and the record use them. |
| A booking notes the segments that its bytes need beyond its packets | A flag would let one connection null a carrier's rate. Counting segments exactly would cost the fast path a division, and this lower bound is too rough to divide by. |
| A period is left out if a gap ended within a round trip and a second before it | Only the acknowledgement shows what the gap hid. |

Deleted: `is_young`, `is_short`, the pairing of bookings, `Recount`'s second state with `mark_recounted`, the RTTs of a baseline, an established
connection's opening and taps in it, the mean that stood in for a period's extremes, and `Exporter::push` with `LinkBooking::of`, which only tests used.
**The product still grew, by about 240 lines.** The four additions above and the waiting count outweigh what went.

### What it costs

`tracker load` as above, ee74b9d beside its parent, three pairs on a busy machine:

| | before | after |
|---|--:|--:|
| ns a packet | 65, 75, 78 | 70, 69, 72 |
| peak tables | 22.54 MB | 22.37 MB |
| deltas | 2.54 MB/s | 2.55 MB/s |

So nothing was won back and nothing lost. The smaller baselines pay for the 8 bytes. A lone SYN is still one booking, made from its record
alone as it closes, so a batch of them can be summed.

Paths that change after the count are now missed. `analyze --out`, with the joined rows as the truth:

| | | 0209a84 | now | joined rows |
|---|---|--:|--:|--:|
| `carrier,seed=7,pps=20k,duration=150s` | `one_way` | 164 | 166 | 164 |
| | `asymmetric` | 2,869 | 2,866 | 2,869 |
| | `measured` | 1,075 | 998 | |
| `silences,seed=203` | `one_way` | 11,090 | 11,347 | 9,732 |
| | `asymmetric` | 80,828 | 80,687 | 81,615 |

On both, every kind of handshake is as before, and but for `midstream` equals the joined rows'. Following every `one_way` connection as well would put both lists of taps
into its baseline and its dormant entry, and would write into the first minutes of connections that are days old.

Few of these are changes of route. In a later run on that seed the report had 11,288 `one_way` and the joined rows 9,676. Of the 1,612
between them, 1,355 began before the run, and their first piece is typically one packet that nothing answers. When the count is due, that is
all that an untapped direction would show too. So it stayed the report's definition, until [counts came to follow the path](late-facts.md#the-final-path).

## How it is tested

Every planned run in `conntrack`'s tests holds the bookings' totals against the records', through random failovers and eviction.
`booking.rs` also runs harsh traffic under two random plans of steps, shards and restores, and compares every row and minute.
No count in any of them may be below zero.

## On an idle machine

Three runs of `bench` each, in turn, on an idle EPYC gave 4.48, 4.57 and 4.61 M packets per CPU-second at 0d5078f, and 4.28, 4.43 and
4.06 M at 24b4a45: 6% less, where 5% was allowed. Resident memory was 466 to 494 B a connection before and 606 to 642 B after: 28% more,
where 15% was allowed.

Booking also leaked into a record. `lost_between` broke ties by the order of a list to which booking appends, so the same traffic,
started 197 s later, named another link in 1 of 106,025 records. A comparison of two runs on separate machines showed it. Ties now go to the link
nearest the sender.

It leaked a second time. Booking a loss made an entry for its link, and `lost_between_taps` was 0 with any entry and null without. So a
direction whose taps later proved parallel depended on whether a line had passed. Shifting 3,000 seeds of random traffic in time did not
find it, and a test that was written from the code did. The record now ignores entries that only a booking made.
