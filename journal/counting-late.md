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
| Each shard commits from when each tap owes time | That is the acknowledgement, so owed slices stay at the tap |
| Late slices join the next step that moves | In a prototype, a step of only late slices was counted twice after a move |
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
- Late packets are held against the timeouts of the time at which they come. If those have changed, a connection can count twice.

## What the tests found

| Schedule | What broke |
|---|---|
| A late piece closes with the time of the piece that it resumes | A failover forgot it, since a delta's list of resumed names covered all tables |
| A piece's only packet is a late copy at a remembered tap | It had no taps, and the summaries dropped it |
| Three pieces close during one debt, under a short idle timeout | The second burst of late packets began a new connection |
| Ports are reused beside a refused attempt | The attempt took the other connection's late packets |
