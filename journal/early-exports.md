# Exporting early while a tap is waited for

This entry was written after the work, from the code, its commits (09a7cba, c0f17ab, f09db50, 0f8c22f, 47afa8c) and new runs.

## Problem
A record closes when every tap has shown 18 s of silence after its last packet. If a tap stalls within those 18 s, the record's 30 s are already running,
and nobody can know that it is complete. Both earlier answers [broke something](giving-up-on-a-tap.md). ea96e91 gave the tap up after 5 s, and refused packets
that were safe in its buffer. 0209a84 waited, and let the records wait too. In outside runs, stalls of 12 and 28 s made 67,546 and 477,327 of 2.3 M
records late, and a site cut of 15 s at 131 M packets/s made 11.8 M late. A restart of all nodes began the wait afresh, for 53 s in place of 30.

## Choice
The cluster waits with the packets, and not with the records. One that is 26 s into its deadline is exported as it stands, with the reason `tap_behind`.

| Fault | Build | Partial | Late | Worst delay from the last packet |
|---|---|--:|--:|--:|
| A tap stalls for 12 s | fb43123, which gives up | 65% | 0 | 25.7 s |
| | 752c676, which waits | 0 | 2,335 of 112,977 | 32.4 s |
| | 47afa8c | 4,781 of 113,022 | 0 | 28.7 s |
| The leader's site is cut off for 20 s | 752c676 | 0 | 15,474 of 135,263 | 40.1 s |
| | 47afa8c | 25,522 of 137,632 | 0 | 28.4 s |

These are the fault test's, at 150,000 packets a second. Only 45 of the 4,781 were later pieces, and 2,369 of the 25,522. So most marked records
were in fact complete, but that was known only after their deadline.

- **The connection stays in its table, unchanged.** Its bookings, its siblings and its dormant entry are those of a run without the wait, so reports lose nothing.
  Closing it, as an eviction does, would have made its later packets a `midstream` connection with counts of its own.
- **What has been exported is one time for each shard.** Every open connection that was last seen before it is out, so an export adds no entry to a delta.
  Only a connection that gets another packet needs state: the counts that were exported, to be taken from its next record.
- **The node tells the time, and the shard commits the decision.** Trackers have no clock. Each second the node says which taps are behind and what is due.
  The wait is in every delta, so the next owner goes on with it.
- **`max-lag` is 24 s, so that the wait ends first.** A busy connection's later packets are still at the taps. After 26 s every one of them looks silent, and is cut in two.
- **Catching up counts as waiting**, but a shard that moves spares connections with a packet in its last second. Otherwise a slow shard would cut its busy connections
  at every look, and get slower for it.

No other design was built. The cost at full load was not measured: each look scans a shard's whole table.

## What we got wrong
- A tap that started a moment after another was named as behind (f09db50).
- A tap's lost time has to be measured from the oldest record that it holds up, and a shard that moves has to be looked at at once (47afa8c).
- The checks expected the piece after an early one soon, but it can close minutes later. And loss on a link can move to the next minute (0f8c22f).
- A connection was counted as `one_way` for good before its other direction was in. [The second review](restored-checks.md#what-the-long-runs-found) found that.

## Two exceptions at 26 s
[Both are gone now.](#from-26-s-to-25-s) Both were measured in the simulator, with six nodes and six taps in three sites, 600 packets a second and batches of 2 s. The delays are those of `status`.
[The patch](experiments/export-at-24s.patch) has the runs, and the change to 24 s.

**A node fails just as held-up records come due.** They have 4 s left, of which the next look may take one. A failover may take 3.9 s, and the commit must then be made again.
The leader was killed at 80 moments, 0.33 s apart, from 2 s into each fault:

| | Export at 26 s | At 24 s |
|---|--:|--:|
| A stall of 20 s: runs with a late record, and worst delay | 0, 29.0 s | 0, 27.1 s |
| A tap falls 8 s behind | 0, 29.2 s | 0, 27.8 s |
| A stall of 45 s | 1, 30.02 s | 0, 29.3 s |
| Partial of about 2,460, after a stall of 7 s alone | 0 | 0 |
| Of 8 s | 0 | 52 |
| Of 12 s | 118 | 185 |
| Of 20 s | 380 | 449 |

With 36 other moments, the worst at 26 s was 30.31 s. So 24 s would do for these runs, and we stayed with 26:
- The wait would no longer end first. Every give-up would cut all open connections in two, 40 M at full load, in the second in which the cluster has to catch up.
  A `max-lag` of 22 s avoids that, but a site cut of 20 s and 3 s to reconnect then costs packets.
- A wait is known after 4 s and a look, and a moved shard may stand 2 s further back. That takes 7 of the 8 s after the idle timeout, and only 6 would be left.
- It marks more records in every long stall, to save a few from being under a second late when two faults meet. The checks call such marks needless.

**A site cut with a `max-lag` over 24 s.** A node dies with packets that every tap had sent but that it had not committed. The new owner cannot analyse that step,
since the cut-off taps hold their part of it, and its connections are in no table to export them from. To keep their deadline it would have to go on without those
taps after 26 s and refuse their packets, which is what a longer `max-lag` forbids. The age of export makes no difference.

Now that a batch is committed as soon as it is analysed, the cut has to fall just after a batch:

| The cut of 45 s comes after a batch's end by | `max-lag` | Late | Worst delay |
|---|--:|--:|--:|
| 0.05 s | 24 s | 0 | 27.6 s |
| 0.05 or 0.1 s | 30 s | 4 | 31.0 s |
| 0.05 s | 40 s | 4 | 41.0 s |
| 0.3, 1 or 1.5 s | 30 s | 0 | 27.4 s |

Simulated analysis is quick. On a loaded node that window is as long as the analysis and the commit of a batch.

## From 26 s to 25 s
Catching up [needed more time](catching-up.md) too, so we looked again (0759abb). Two of the reasons against 24 s do not hold against 25 s, and the third can be avoided:
only connections that were busy in a shard's last second have to outlast the wait, and those keep their 26 s.

- **Records go when they come due.** That is one instant for a whole batch, and waiting for the next look had cost up to a second.
- **A wait goes on through an election.** For 3 s after one, a node names no tap as behind, so it spared the busy connections until they were late. With only the other changes, 4 of 720 kills still made a record late.

| The same cluster, with the leader killed at 240 moments | Runs with a late record | Worst delay |
|---|--:|--:|
| A stall of 20 s | 0 | 28.4 s |
| A tap falls 8 s behind | 0 | 28.7 s |
| A stall of 45 s | 0 | 28.6 s |

A stall of 8 s still marks nothing there, one of 12 s marks 161 records in place of 118, and one of 20 s 418 in place of 380. The simulator's excuse for this case is deleted.
A split vote takes 3.9 s, which fits the 5 s. It would not quite fit a busy connection's 4 s, so [those now get their extra second only where it helps](bugs/failover-as-busy-connections-come-due.md).

**A long `max-lag` gives way for what a site's nodes had not committed.** Three ways were weighed, and only the last was built.
It lost packets, and [was taken out again](bugs/refused-within-max-lag.md).

| Option | Why not |
|---|---|
| Refuse a `max-lag` over 24 s, or cap it | Files that 0209a84 wrote say 30 s, and a tap that runs 25 s late would be refused for ever. |
| Let the leader give the tap up as far as its watermark | After a restart that reads as a full give-up, and telling them apart changes the ledger. |
| **The owner goes on by itself, as far as all taps had passed** | |

Refusals and gaps are committed with the shard anyway, so nothing new is stored. With a `max-lag` of 30 or 40 s, the cut of the table above now has 26.7 s. It costs the cut-off taps' last
seconds in the moved shards, which go to the spool.

The first version lost packets with no node failing, as a review showed. A watermark includes the backlog that the cluster withheld credit for. So a stall of 40 s after a sink outage had
143,848 packets refused with a `max-lag` of 60 s. The check hid it, since it allowed that gap in any storm. The rule now needs a shard loaded since the tap was last heard, and a deadline
that can still be kept. The check needs a long `max-lag` and a node's fault, and allows only the seconds before the silence.

## Naming the right taps
Four faults came out of these seeds. The first could also make records late.

| Seed | Cause | Change |
|---|---|---|
| 4,501,049 | Beside a tap that is 8 s late, a moved shard lacks 8 s of the cut-off taps. They were judged by their watermarks, and named 13 s after the cut. | A silent tap is judged by the slowest shard's position. |
| | A steadily late tap was named while another held the shards up, and a tap of an earlier wait stayed named. | Of the taps that are heard, only the slowest is behind. A shard that stands for one tap forgets the others. |
| 2, with another budget | A lone node woke to heartbeats that were 14 s old. Their links were dead, but their clocks voted for 5 s and won. Fresh watermarks were then cut back as future ones. | The clock of a link that closes just after a pause is forgotten (71533ed). |
| 800,014 and 4,800,349, once records were due at 25 s | A new agent's first watermark took the node's present up to 1.4 s ahead. | Nothing is due before its age by the wall clock allows (70968d5). |

Seed 4,950,750 with batches of 250 ms gave a late tap up too soon. It was cut off during the lone node's pause, and the last heartbeat that had waited for the node was 2 s older than the cut.
A tap is now taken to have gone on for as long as such a heartbeat waited.

Seed 5,990,489 gave a tap up over a second too soon after a restart, since a resumed wait did not allow for the batch that the tap had been filling. It does now.
Seed 4,970,109 was the check's rounding: a new agent's gap ended 7 ms after the time that it allowed, which left out the simulator's quantum.

## A wait that meets another fault
Three more seeds failed as `NeedlesslyPartial`, each with a tap that was 8 s late. No check was changed.

| Seed | Cause | Change |
|---|---|---|
| 970,486 and 4,005,002 | The power failed during the wait, for 30 and 13 s. The wait is in the shards' state, so it lasted until they had caught up from the outage too. What the outage had made due was exported with the tap's name. | A wait lapses if its last review was over 5 s before the node woke. That is the shortest outage that makes records due by itself. |
| 4,005,002, after that change | A restarted node exported before it had heard a tap. It took the last commit's time for the present, so it could not see the outage. | It first waits for one watermark, or for 3 s. |
| 612 | A node that was cut off from all taps kept its shard for 4.3 s. After 4 s it judged every silent tap by the shard's position, which only the late tap held back, and named all five. | Silent taps are judged by that position only while it is short of the slowest tap. Otherwise that tap is named, so the same records come due. |

We had thought that a node cannot tell the two backlogs apart. It can tell how long it was away, and that is enough. Exporting only what the tap had passed before the outage would not
have helped 4,005,002, whose record was such a one. The price is that after a long outage, a tap that is still silent is named 3 s later, and records wait for that.

The three pass, as do 4,600 other seeds. So do 420 runs with a power cut, a site cut or a deaf node at 60 moments of a late tap's wait, but those passed before too.
A node that hears no tap can still name healthy ones by their own watermarks, if it keeps its shards for 4 to 6 s. No seed has shown a record with such a name.

## The fault test and busy nodes

`site-away-leader` once failed `PartialHasCause` on saturated cores, with records that had left too soon. The check was wrong. The manual lets a busy node export up to 4 s sooner,
and the simulator allows that, but the fault test took its nodes for idle.

| Option | Verdict |
|---|---|
| No sooner exports | Not built. A busy node needs that time to keep the deadline |
| Always allow the 4 s | Not built. It would hide needless marks on idle nodes |
| **Allow the time that the backlog takes, by the workers' load in `status`** | Chosen. That is nothing if it is under 2 s, and at most 4 s |

We ran the scenario once with `pps=300k,packets=50`, in a debug build on busy cores. `status` showed workers up to 21% busy, and no record was late.
On that same evidence, the old check failed 9,800 of 132,869 `tap_behind` records, and the new one none.
Two doctored histories must still fail: a record that is 1 s too soon on nodes that are 5% busy, and one that is 5 s too soon on saturated ones.

The check believes the nodes' own figures, and goes by the busiest node.

### The independent review

A model that had not written that change held it against the promise: up to 4 s sooner, once the backlog shows that the record cannot be closed in time.

**The check was a little looser than that.** It took the backlog to run until the record's arrival. To close the record, a node need only analyse up to its last packet plus the idle timeout, which is 3 to 7 s less.
For a record that goes 3 s sooner, 14 s into a stall, workers that were 16% busy were excuse enough, where it takes 20%. The backlog now ends at the closing, and a test of that boundary failed first.

The rest holds. The limit of 4 s is the manual's. The simulator's two cases are as they were, and on idle nodes the check is the old one. The doctored histories are still caught.
Two things stay looser, and the test's README names the first: the busiest node excuses all, and its highest figure since the wait began counts.
