# One budget for a node's link

## Problem
After a site cut of 20 s, on links with 60% to spare, 0.8.0 never caught up: records were up to 93 s old, and sound nodes were fenced. Five throttles shared a node's link
and knew nothing of each other: the number of turns, their halving for copies, the ration of steps, the uploads' window and the standbys' fetches.

[Counting late](counting-late.md) took away most of the backlog, and the ration with it. Its prototype still had 902, 4,937 and 321,334 late records, mostly from when shards moved back.
Holding moves back while commits trailed had not been enough by itself: 98,990 to 315,871 were late.

## Method
`scripts/load/local.py` ran 7 nodes in 7 sites with 28 taps, one of them 3 s late, and all settings at their defaults. The load was fixed before the first run.

    --nodes 7 --taps 28 --workers 2 --memory 1GiB --sample 1000 --profile syn-burst,packets=288,scale=0.002,burst=0 \
        --seconds 140 --cut-site-at 52 --back-after CUT --link-room ROOM

Each site's link is a token bucket with 50 ms and 128 kB of queue, and TCP is BBR. A run had six cores of a machine on which builds kept all 32 busy. At most 0.1 core was stolen.

## Where the bytes and the time went
A site takes in 1.65 MB/s: 0.87 of slices, 0.55 of copies, and the rest is Raft, heartbeats and headers. Its link carries 2.6 at a room of 1.6. Records are a fifth of a commit.

**The links lost packets with no fault at all.** We had expected a lack of bandwidth. But all taps seal at once and all nodes commit at once, so 2 MB meet a queue of 260 kB every 2 s.
Nine drops in ten were on the sites' ways out. Streams then stalled: about 60 times in 4 s a tap's link was silent for over 0.5 s, and a copy of 170 kB took up to 5.8 s.
Links were a third idle while commits fell behind. Shards that moved back, all 146 in 5 s, added 6.5 MB of fetches and took the lag from 5 to 12 s.

## What was tried
One run each, with a cut of 20 s at a room of 1.6. The first five imitate counting late by `max-lag = 5s`, and so have no backlog.

| | Segments sent again, per site and second | Worst delay, s | |
|---|--:|--:|---|
| Before | 63 | 26.8 | |
| Before, with Reno in place of BBR | not noted | 28.5 | A fifth of the drops, and stalls as long. Cubic is not allowed in that machine's namespaces |
| A window that adapts, two runs | not noted | 28.0; 25.5 | Unoptimised, beside other tests. Windows were widened by chance, and capacities fell to 48% |
| [The same, slower to widen](experiments/adaptive-window.patch), which applies to 30521675 | not noted | 32.8 | Short of processor time before the cut. Nodes that had widened overflowed the others' sites |
| A fixed window with a share for each site, and counting late | 8 | 27.9 | |
| Also merged commits, and patience with slow stores | not noted | 28.0 | |

The adaptive window halved down to a 32nd of a step, and was widened on trial when it starved the node. But a full link looks just like a window that is too small. **A sixteenth needs no trial:** it keeps up
unless each turn loses over 0.12 s beyond its round trips. The adaptive runs were too starved to rank it fairly, and the fixed one is simpler.

- **A share for each site.** All nodes end up waiting for the slowest site, and would then put their whole windows on its link.
- **Copies leave in small stripes,** each after the last one's answer. That needed no new message.
- **Over a tight link a shard moves when its target lacks nothing.** The deltas reach the standby anyway, so the moves fetched 0.0 MB.
- **Stalls are the only sign.** `TCP_INFO` would say more, but needs `unsafe`. A tap that is short of processor time passes for a tight link, which costs a few round trips a step and slower moves.

## Copies that queue up
The simulator's links lose nothing, so it tests only the other rules. Each row has seeds 0 to 5 of [this trial](turns.md#what-failed), at a headroom of 1.5. Each differs from the last in what it names.

| | Seeds with late records | Sound nodes fenced | Worst delay, s |
|---|--:|--:|--:|
| Turns halve down to an eighth, as before | 1 | 1 | 37.6 |
| An eighth, and commits merge only while copies queue | 2 | 3 | 39.8 |
| An eighth, and no commit waits for the last | 4 | 5 | 39.4 |
| An eighth, and another disk is tried after 12 s | 3 | 2 | 44.6 |
| Down to a half | 0 | 0 | 28.8 |
| **Down to a quarter** | 0 | 0 | 28.6 |

With one sender in ten, a node waited for slices that its link had room for, and its capacity was cut to 42% for that. Seven separate machines at full load had shown the same idle link.

A quarter still left 2 of 18 seeds up to 0.4 s late. A node whose live slices were behind gave both of its turns to the backlog, which now has one in four. Seeds 0 to 4 were run again, and pass.

## Shards that were paid too soon
In one run a node committed every 2 s, and yet one of its shards stood for 26 s at the moment of the taps' return. The node was fenced for that, and 2,223 records were late.
A tap that has no more packets for a shard says so at once, up to the present. That shard was then owed nothing, and so waited for the tap's next slice, which comes after all that it owes to the others.
That is from the code and a unit test, since the run's logs do not name the shard. Now all of a node's shards go on while the tap owes any of them.

## Every run
Cells give each run's worst delay in seconds, by the sink's listings. Two or three runs shared the six cores, with other tests beside them.

| Cut, room | Before that change | With it |
|---|---|---|
| 20 s, 1.6 | 26.8; **41.5, a sound node fenced**; 26.5 | 29.1; 27.6; 27.8 |
| 20 s, 2 | 24.2; 24.4 | 25.5; 25.6; 24.5 |
| 60 s, 1.6 | 24.7; 24.8; 24.2 | 24.3; 25.4; 24.7 |
| 60 s, 2 | 23.9; 24.5 | 27.5; 24.6; **29.1, a sound node fenced** |

Only the run with 41.5 s had late records. Two runs of earlier builds gave 25.9 s (60 s, 1.6) and 24.8 s (20 s, 2). In all, the counters balanced, and after 20 s every packet was counted.
After 60 s the cut site's taps had been given up on, so their backlog was refused.

- The last fence was for silence. Taps of several sites probed that node at the same moment, at a load average of 150, so its process had probably stalled. That is not shown.
- At a room of 1.6 the backlog of a 20 s cut takes about 27 s to pay, and its last records have 30 s. That is the thin margin, and not the live traffic.
- In the feeds' last 10 s, the worst delay was 19.6 to 24.1 s, against 19 to 22 s on the narrowed links before the cut. The run with the last fence had 26.2 s. After 60 s, shards were still moving back.
- In some runs a capacity was still cut without need, or shards stayed uneven.

With late packets only counted, 13c51d89 ran all four again, four at a time beside the fault test. No record was late, and no sound node was fenced.

| Cut, room | Worst delay, s | In the feeds' last 10 s | Before the cut |
|---|---|---|---|
| 20 s, 1.6 | 24.3; 24.1; 26.0 | 19.9 to 22.2 | 19.9 to 20.1 |
| 20 s, 2 | 24.5; 24.4; 24.1 | 19.9 to 20.8 | 19.2 to 20.1 |
| 60 s, 1.6 | 24.5; 26.4; 24.4 | 20.7 to 21.0 | 20.1 to 20.6 |
| 60 s, 2 | 24.9; 24.4; 24.1 | 19.0 to 20.6 | 19.5 to 20.0 |

## What remains
An independent tester, a model, saw a sound node fenced for silence on links of 1.2 Mb/s, where 0.8.0 fenced none, in one run each. That was not traced. Reports share the link's queue,
and the least window is 0.4 s of such a link.

Roll-ups read a minute's summaries back every 10 s, unpaced. Over a tight link that costs all commits 2 to 3 s each time. They are put off only while the link is full.

These expected failures on overloaded links were run again in the simulator:

| Test | Cause | Attempt |
|---|---|---|
| `full_links_carry_each_copy_once`: 1.51 bytes for one | A copy that crawls over one full link looks like a slow disk | Waiting 20 s while the own link is saturated gave 1.37. Doing so while copies queue up passed. But commits then moved in such fits that narrow links paused no shard |
| `shards_are_paused_before_a_buffer_overflows_although_commits_move_in_fits` | A pause needs commits in each sixth of two minutes, since a fault looks like a stand | Thirds in place of sixths changed nothing |

Two more had healthy taps blamed for a node's full link, since a tap cannot tell whose link slows its turn. Letting the node take the blame whenever a copy is slow left 141 partial records in one seed.
They pass now that the node asks instead whether going on without a tap would help: see [counting late](counting-late.md#the-rules).

The README's other rows on overload and late records still fail too. Their causes are not a node's link, and nothing new was tried for them.
