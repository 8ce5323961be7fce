# Counting late

**Go on without a tap that has lost 5 s, and count its packets when they come.** This replaces [early exports](early-exports.md).

## The problem

Up to 0.8.0 a shard waited for a silent tap for up to `max-lag`, and exported open records as they stood when they came due. So one tap's stall of 20 s cut every
open connection in two, held back all taps' traffic, and left a backlog that a busy node could not analyse in time.

## Options

One shard of full load, 140 taps, a stall of 20 s, in a model. Cells give one tap; a site of 20. Gigabytes are scaled to the cluster.

| | Held back | Backlog, of the stall's work | Extra records | Flaw |
|---|---|---|---|---|
| 0.8.0 | 69 GB | 100% | 12,966 | |
| Park the connections that the tap may have seen | 3.5; 9 GB | 6–9%; 25–35% | not built | Misses 10% of the backlog's keys. A SYN burst parks 70% of connections. It needs early exports too |
| Redo the touched keys | 69 GB and old state | 1%; 16–28% | not built | Must undo bookings |
| Wait, and spare the keys in queued slices | 69 GB | 100% | 42; 1,023 | Needs all slices at the node |
| **Count late** | nothing | 0.5%; 14% of packets | 158; 4,193 | 1.1%; 20% of data connections become `own_taps` |

## The rules

| Rule | Why |
|---|---|
| The owner goes on once a live tap has *lost* 5 s | A tap that is steadily 8 s late would otherwise mark all records for good. With 4 s, a stall of 4 s could mark some |
| With half of the taps or more behind, it goes only as far as the deadlines demand | The node may be the one that is cut off. It is fenced before it has marked anything |
| A tap's backlog is not lost time while most taps have one, or while commits trail even the slowest tap, unless it pays a debt | With links at 62% of the need, 97% of the records were partial and all were still late. Deferred shards went on without any tap, so the overload was hidden and nothing was paused. To excuse the debtors too made 236 records late after a site cut on full links |
| Each shard commits from when each tap owes time | That is the acknowledgement, so owed slices stay at the tap |
| Late slices join the next step that moves, unless [memory is short](#memory) | Taps that return together are then analysed together, and in order |
| Every record that closes while time is owed is partial | Nothing says whose the missing packets are |
| Once paid, the time marks only the keys that had late packets, for as long as they can resume or retry | Without that memory, SYN tries in a stall and a retry 30 s later were whole but wrong in 18 of 60 seeds. The keys are exact hashes, since a Bloom filter would mark without need |
| Summaries name no gap for owed time | Booked as a gap, it widened the bounds of asymmetry from 48–50% to 0–84% |
| At `max-lag`, or when the agent is gone, all owed time becomes a gap | The records name the tap already, so this is no late gap |
| Only a record with late packets has its 30 s from when the tap is heard | No other site has those packets |
| Late packets keep their times, and find their connection by time | Their numbers can be far behind. Connections that close meanwhile are remembered, or about 5% of the touched keys would count twice |

## What it costs

- Connections with late packets lose the exact inferred counts that early pieces had together, and reports leave them out.
- Stalls of 5 to 7 s begin to mark records.
- A tap that *becomes* 8 s late marks records for an idle timeout and those 8 s.

## What the tests found

| Schedule | What broke |
|---|---|
| A late piece closes with the time of the piece that it resumes | A failover forgot it, since a delta's list of resumed names covered all tables |
| A piece's only packet is a late copy at a remembered tap | It had no taps, and the summaries dropped it |
| Three pieces close during one debt, under a short idle timeout | The second burst of late packets began a new connection |
| Ports are reused beside a refused attempt | The attempt took the other connection's late packets |
| A new, starved cluster's shard has had nothing from a tap that owes other shards | It went on by the most that may be owed, 31 s from time zero, and `report gaps` began in 1970. An independent check (a model) found it |
| A piece of late packets begins before the first piece | The joined row kept `resumed_from`, in 48 of 63,567 rows after one stall |

## Against the rival

The rival keeps waiting, and spares the open connections whose keys are in the shard's queued slices. It is `experiments/spare-queued-keys.patch`, on 167ff947.
That patch stores nothing, so a failover would lose packets.

All runs shared one machine with a load of 50 to 150, and had no stolen time. The figures of 0.8.0 are from the prototype's day.

`flap.py length=20`: 3 nodes, 140 taps, 50,000 packets a second. One tap stalls for 20 s of every minute.

| | Later pieces | Partial | `own_taps` | Differ from a run without faults | Commits trail | Worst delay |
|---|--:|--:|--:|--:|--:|--:|
| Wanted | under 150 | 35% | 1.5% | | | |
| 0.8.0 | 2,946 | 30% | 0.3% | | | |
| Rival | 332 | 23.2% | 0.30% | 1.49% | 21.8 s | 25.3 s |
| Counting late, 6c8dc062 | 37 | 31.6% | 0.77% | 0.32% | 7.1 s | 23.5 s |
| Counting late, 908761d0 | 36 | 31.6% | 0.79% | 0.33% | 6.9 s | 23.3 s by `status` |

`convoy.py`: one node on one core, beside a nearly idle tap that stalls for 20 s of every minute.

| | Packets a second | Busy between stalls | Late records | Worst delay | Commits trail |
|---|--:|--:|--:|--:|--:|
| 6c8dc062, no stall, to choose the load | 1 M | 48% | 0 | 19.8 s | 2.5 s |
| 6c8dc062, ended after 50 s as too light | 1.65 M | 60% | 0 | 24.5 s | 6.3 s |
| 6c8dc062 | 2.25 M | 72–82% | 0 of 46.6 M | 25.8 s | 9.2 s |
| Rival | 2.25 M | 59–68% before the first | 24.4 M of 41.6 M | 61.6 s | 45.2 s |
| 908761d0, on a quieter machine | 2.25 M | 62–78% | 0 of 46.8 M | 25.4 s | 8.2 s |

The rival marks fewer records, but the backlog stays, and a busy node never recovers from it. Counting late is kept.

## Other runs

| Run | Result |
|---|---|
| `slow.py`, 8 s and 3 s, 6c8dc062; 8 s, 908761d0 | No partial record |
| `owed.py`, 6c8dc062: the leader, a node, all nodes and the agent die during four stalls | No record late or whole and wrong, and every counted packet exported once. 6,658 later pieces, for 6,511 without faults |
| Seeds 0 to 119 of the 7 families, before landing | 4 of 840 failed, all with changed timeouts. The checkers now allow for that |
| 150 new seeds of each family from 310,000, before landing, without `checked` | 8 of 1,050 failed. In 6 one connection counted once more or less. 2 were the checkers' faults |
| 150 from 420,000, `checked`, 88be8d33 | 3 of 1,050 failed. In 2 one connection counted twice, and in one the links lost a packet more, under changed timeouts |
| 80 of 4 families from 530,000, with records on other keys compared in every column | 2 of 320 failed. In each one connection counted twice |

No seed lost or doubled a packet, had a whole record that was wrong, or a late one.

Two seeds had summaries that differed from the reference's. Both were the checker's faults.

| Seed | What it found | Why |
|---|---|---|
| 920137 | 247 complete handshakes for 285 | The other 38 are counted as left out, since their tap owed time |
| 5930078 | 3 spurious retransmissions for 10 | Reports use 10. A connection with late packets booked 7 as left out, then became `ambiguous`, and took them back in the next minute. The checker added that −7 to the 10 |

## Only counting them

On [separate machines](where-the-time-goes.md#after-counting-late-and-one-budget-for-the-link), late packets made a site's cut worse than in 0.8.0. They went one by one through the general path and the ledger,
to infer counts that nobody uses. Now a packet that other taps have overtaken only adds its sighting and moves the numbers on. The general path still gets a new tap, a handshake's steps and the endings.
A key that no other tap has seen since goes the usual way, in trains.

Instructions by callgrind, for `tracker load full,scale=0.00005,taps=28,duration=70s --shards 1 --step 2s --threads 1 --export --cut 20s`. The second figure is with `burst=5M,burst-at=0s,burst-for=70s`.

| | Before | Only counted |
|---|--:|--:|
| For each late packet, with its decoding | 6,260; 6,070 | 570; 590 |
| The whole run, above one without a cut | 60%; 56% | 11%; 7% |

A punctual packet takes about 750, and its cost did not change. Most of what is left is punctual packets in the general path, on connections whose tap has left or come back.

| Not built | Why |
|---|---|
| Only count all of a connection from its first late packet on, as in a flood | A long connection would stay out of the reports for life, and not only for the stall |
| Sum whole lanes at once | Counting is 170 of the 570 |
| Narrow rows for late SYNs | Closing and encoding were under a tenth of what a cut adds, also in the burst |

## Counting once

A tracker alone, with random stalls of two of six taps in generated traffic, finds wrong counts far sooner than the simulator. Of the keys with late packets, 251 in 538,000 had another number of connections than a run without stalls.
With changing timeouts it was 1,573 in 238,000.

| Cause | Mended by |
|---|---|
| A late copy of a SYN passed for a further try, so no retry seemed due | Only the times of a late key's tries are asked |
| A piece of late packets forgot the later times of the piece before it | Pieces keep the first and last time of all. The count moves to the first one's minute |
| Punctual packets began a new connection before the late ones that tie it to the old | The open first piece becomes a later one, and takes its count back |
| A SYN-ACK's record closed before its retries came, and assumed a success | A late piece drops that assumption |
| A new connection took the last one's reset, or the last one took the new SYN-ACK | A claim by time needs numbers near the connection's, and a SYN-ACK the exact ISN. Beside other connections, each counted packet must touch its own one's numbers |
| Late packets met the timeouts of the time at which they came | They meet those of their own time |

Afterwards it was 0 in 331,000. With changing timeouts 158 in 142,000 differed. Nearly all of those that were read are one handshake that the other run splits at a silence.
The rest had two first pieces exported before the packets came that tie them, with a `resume-window` of 10 s or none. That [happens with the defaults too](#two-records-that-have-both-left).
A punctual segment could instead resume any closed connection of a tap that owes time. But if no late packet then comes, its record would differ without need.

### Two records that have both left

A connection is picked up midway, with one direction at each of two taps and numbers that are apart. The packet that ties the two is at a tap that stalls for 19 s, so both records leave first.
Twenty such connections gave 40 joined rows, with default settings. 0.8.0 gave 20. The generator's connections acknowledge each other at once, so no seed had one.

Readers had not lost the rule by which 0.8.0 joined such *halves*: a later piece of the older record begins where the younger ends. The tracker no longer wrote that piece.

| Option | Why |
|---|---|
| A column that names a second first piece | It would join any two records. But every reader, view, table and shipper would have to learn it |
| Let readers join any record whose numbers a piece carries on | A firewall that shifts the server's numbers gives two records with the same client's numbers. 0.8.0's files would read differently |
| **Write 0.8.0's piece** | No reader changes. It joins only if the younger record is `one_way` |

That piece's `last_seen` is no earlier than the half's, since the rule asks for it. So it can be the time of a packet in the other record. Both counts are taken back, and one is booked.
A late segment ties two halves as a punctual one does: it continues one and answers the other. Their ends need not touch.

`scattered_packets_of_which_some_are_late_make_no_more_connections` with `SEEDS=600` has 59,630 sparse connections. A third of their packets pass a tap that stalls, and a third pass none.

| With each change added | Keys with more connections than without the stall |
|---|--:|
| None | 334 |
| Halves are united | 41 |
| A key with a piece of late packets stays on the late path, and a side that only closed pieces saw may skip bytes | 6 |
| A piece that follows another connection adopts the direction that only that one saw | 3 |

Those three skip bytes that no tap saw, beside a record with both directions. Another 58 keys have fewer connections than the run without a stall, which is nearer to the truth.
Readers also join a half that an eviction has split off, if its numbers happen to meet a piece's. The reports still count that one by itself, as seed 4001513 shows.

An independent tester (a model) then found three more faults with sprayed connections and idle timeouts of 4 to 6 s.

| Fault | Cause | Now |
|---|---|---|
| Three halves counted once in reports, but twice in joined rows | A second half of one direction overwrote the first number that named the first half | A piece notes which directions carry a half, and refuses a second. Both count two |
| Two records stayed apart although taps saw every packet | Each had taken late packets, and two open later pieces were never compared | The older piece closes, and the younger is united with it |
| A record of late packets did not name another tap's gap | Of a tap's gaps before the horizon only the last was kept, but such a record ends before the horizon | Gaps, lost directions and skipped tunnels are kept from where owed time begins. `partial_scope` was right, since the late tap is the record's own |

To close a piece as soon as it is united would let the next one carry another half. But a punctual segment after it would have to continue it exactly, or begin a new connection. That was not tried.

### Late records in an upgrade

`status` was listed as not counting the records that an upgrade from 0.8.0 makes late. No script was kept. We upgraded real clusters of three nodes, and held `status` against the times at which the files appeared.

| Nodes down | Agents | Late by the files | By `status` |
|--:|---|--:|--:|
| 20 s | Generated taps, whose successors start 6 s or 1 s before | 34; 264 | 34; 264 |
| 6; 20; 20 s | On interfaces. In the last, the successors start 25 s before | 0; 592; 737 | 0; 592; 737 |
| 20; 15; 15 s | Killed, and started with the nodes, or 8 or 30 s after | 352; 316; 501 | 352; 316; 501 |
| 15 s | The same, and the new nodes are killed after 4 s | 315 | 315 |
| 10; 3 s | One is stopped 16 or 8 s before | 292; 55 | 292; 55 |
| 2; 20 s | One is cut off 10 or 16 s before | 5; 487 | 5; 463 |

The last 24 took 30.2 s by a clock that looked every 0.15 s and began at their batch's end, not at its sealing. The worst delays agreed within 0.2 s in every run.

## Memory

**A stall in a SYN burst took nodes over their memory.** Peaks in MiB, with one of four taps stopped for 20 s:

| `memory`, burst | 03466d97 | 908761d0 |
|---|--:|--:|
| 96, 60,000 a second | 85–89 | 97–100 |
| 96, 120,000, no stall | 92–94 | 93–99 |
| 128, 60,000 | | 116–117 |
| 160, 200,000 | 138–145 | 162–171 |

Development builds of 2ffeb347, each with one thing left out, show a part of the cause. These are single runs of the last case, with three nodes on four cores of a shared machine.

| Build | Peaks, MiB |
|---|--:|
| No stall | 147 |
| Late slices are received, but not analysed | 155–158 |
| A step takes two late steps at most | 165–167 |
| The same, and no late keys are kept | 169–172 |
| No late keys are kept | 174–182 |
| Unchanged | 172–179 |

- The map of late keys is not the cause. The tables are not seen to grow by their own count either: a shard has 4.0 MB at most after its late slices, as before them.
- **The output of one task had no bound.** A step took all late slices that have come, and the output budget is checked only between tasks. Each late SYN evicts from a full table.
  One task took up to 10 late steps and added up to 4.6 MiB, on each thread. That is about the whole budget for a commit.
- A bound on that saves only 3 to 14 MiB of about 30. Another 10 come without any analysis of late slices.

That bound is `experiments/two-late-steps.patch`, on 2ffeb347. It is unsound, since it acknowledges the slices that it leaves in the queue. One that paid more slowly would also mark more records.

**The other 10 MiB were the late slices themselves.** The room for slices frees all that lies before the awaited step, so late ones counted as analysed when they came, and a whole backlog could wait outside the budget.
They now have a room of their own, which the tables give up while time is owed. Once it is full the taps wait, and the shards take late slices at once. A task takes as many as a commit has room for, and the
shard commits without moving, with the rest still owed. So a tap pays as fast as before.

Release builds, with two of these clusters on four cores of a shared machine. Each cell is one run. The margin is thin, since the tables are full and every commit is at its limit.

| `memory`, burst | With the room, which the tables did not give up | As it is |
|---|--:|--:|
| 96, 60,000 a second | 95–98 | 94–95 |
| 160, 200,000 | 155–162; alone, 155–159 | 148–155 |

## Checks of the whole, with late packets only counted

| Check | Build | Result |
|---|---|---|
| The fault test | 13c51d89 | 138 of 138. On 32da3c22, `overload` had failed twice and `site-20s-follower` once |
| 150 new seeds of each of 8 families, and 1,500 more of the eighth, without `checked` | 13c51d89 | 4 of 2,700 failed. Three have round trips that are null without need, and one is a fault of the model, whose stalled pipe overflowed although it held no frame. [Both are mended](one-clock-estimator.md#routes-that-take-turns) |
| Upgrades from 0.8.0 | 13c51d89 | Both pass |
| 106 scripts of earlier bugs | ecdecee0 | 92 pass, and 10 fail in their set-up. Of the other four, slow reads are a known issue, Kafka's quota timed out as before, and one counts traffic that is now rightly left out after a gap of a day |

The fourth is a fault of counting late, with default settings, on 32da3c22 too. Twenty connections that had begun earlier showed one direction at each of two taps, and the packet that tied them was cut off for 19 s.
They gave 40 partial rows. That is [mended](#two-records-that-have-both-left).

## Who is blamed for narrow links

Routes made the summaries larger, and with that seed 0 of `recover none --headroom 0.65` marked 263 records. One tap was 7 s behind with a single batch unsent, while some shards' commits were 8 s behind even that tap.
The rule took the cluster for short only once *all* shards trailed the slowest tap by a batch and 5 s. Now one shard that trails it by more than a commit's interval is enough: to go on without the tap cannot help that shard.

Before, seeds 0 and 4 of the first 12 blamed a tap. Now none of those does, and 14 and 17 of the next 12 do. So the rate may hardly have changed.
In those two a tap takes 7 s for the overload's first batch, while the commits are still up to date. From the heartbeats and the commits, that looks like the tap's own link. It is a known issue.
