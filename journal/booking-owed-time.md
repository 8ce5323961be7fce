# Booking owed time

**Shards book as if all were whole, and tell readers which minutes to doubt until the late packets have come.**

## The problem

While a tap [owes time](counting-late.md), nothing says whose its packets are. 0.9.0 booked the connections that the tap had not shown as whole, and counted on revising them.
So reports were wrong during a stall, and for good after a give-up. Only counts were revised, so false loss stayed even when all packets came. Testers showed that on real clusters: 200 one-way connections, 400 capture gaps and two dead links, where there were none.

## Counts

Only the last option was built. The others were judged on paper.

| Option | Flaw |
|---|---|
| Book owed time as a gap | It cannot be taken back for connections that close meanwhile. A paid stall once widened the bounds of asymmetry from 48–50% to 0–84% that way |
| Keep all bookings of that time, and book them again | 3 million connections a second, for up to 24 s, in memory and in deltas |
| Name the debts in the leader's statement, and write a late gap at a give-up | The statement is up to 2 s behind the summaries. A late gap leaves out all that the tap saw in whole minutes, and marks records again |
| **Each shard adds 1 to a tap's doubts in a minute, and later takes it off** | A give-up doubts whole minutes, where a gap that is known in time doubts its own connections |

The doubt is in the same commit as the bookings that it covers, and the shard's delta says what it has yet to take back. A reader treats a doubted minute as it treats the rows that a late gap's tap did not touch.
The doubt ends 18.1 s after the payment, since a revised count can wait that long. At a give-up the shard forgets to take it back. The seconds in which the tap was behind stay, so that a note can name it.

## Loss

What other taps showed stays true: packets, bytes and retransmissions. Where a segment was lost, and what no tap saw, does not. Few bookings have any of that, so a shard keeps those until their time is settled.
A key's late packets move them to the sums that are left out. On a link they become `maybe_lost`, which makes its loss null if they are many. Short of memory, a shard takes them all back.

To move the whole booking would have been simpler. But only lossy bookings are kept, so the rest would have had too low a rate of retransmissions, with too few packets left out to make it null.
To hold loss back until the payment would have put it into the wrong minute for all sound connections too.

## What the seeded test finds

`no_report_claims_anything_during_or_after_stalls_that_is_not_so_without_them` stalls one or two of six taps, gives up on them in every third seed, and asks twelve questions during and after that.
No certain count may be above that of the run without stalls, no extreme beyond it, no route or link new, and the bounds must hold its share. A rate that leaves out under a tenth is not compared, since it is of the rest.

With `SEEDS=100`, 19 seeds differed, all after a payment. That was before a period's causes were held to its retransmissions. 0.9.0 hid some of them, by leaving such connections out for life.

| Seeds | What | Cause |
|--:|---|---|
| 12 | One or two `missed_bytes` | Not traced |
| 5 | One `lost_after_tap` more, in a later minute | Not traced. The connection's counts of repeats lack its late packets |
| 2 | `rtt_max_us` up to 6% higher | Not traced. Late packets change which segments are timed, so these may be true samples |
