# Who gives up on a tap, and when

## The problem

A shard cannot move until every tap has covered the next step, so one dead tap stops all records. Going on without it
makes every record partial. Both mistakes are costly, and from one node a dead tap looks the same as a broken link, a
pause of the node itself, or a tap that the node has pushed back.

## Who decides

The design had each owner decide alone, with exceptions: not during its own failover, restart or back-pressure, and not
if the leader still hears the taps. Each exception is a timer that has to be stopped at the right moments.

We took the decision away from the owners. They wait for ever. Every node hears every tap's heartbeat, which credit
does not hold back, and reports the taps that it finds behind. The leader commits a **waiver** only when most nodes
agree. If a few nodes miss a tap that most hear, those nodes are deaf and lose their shards.

| | simulated runs with needlessly partial records, of 300 |
|---|---|
| any one node's word is enough (`one node may give up a tap` in `experiments/planted-bugs`) | 13 |
| most nodes must agree | 0 |

The price is a Raft entry every 250 ms while a tap is missing, and up to half a second of the deadline.

## When

"Five seconds of silence" is not enough. A tap that runs at half speed is never silent and reaches `max-lag` only after
20 s, by when records are late. The rule that follows from the deadline is that **a tap may lose at most 5 s against the
clock within any 23 s**, the idle timeout plus those 5. Each node keeps the promptest recent heartbeats of each tap,
which gives a clock that the tap should be keeping up with. This one rule covers a tap that is dead, stalled or
trickling, and all taps stopping at once. A steady lag costs nothing. A tap that jumps to 8 s late is refused for 23 s
and is then waited for again. With 11 s in place of 5, 7 of 300 runs had late records.

A narrow uplink needed one more thing, since heartbeats get through it while slices do not. The tap subtracts from its
watermark any backlog that has *grown* while the node was ready for it. A backlog that the cluster caused, and that is
shrinking, is excused. On separate machines that still blamed taps for a node's full link, so a backlog now counts only once it
has [grown by 10 s](commit-and-failover.md#overload).

## What we got wrong

- **An added tap's first slices were counted by chance.** No shard waits for a tap before its declared start, but we
  accepted what came in time. The fault test found 70 whole records that lacked packets. Now nothing outside a tap's
  declared time is counted.
- **A truncated file looked like a clean end**, so the cluster called 339 of 1,846 records whole that `analyze` marked
  partial. A feed's end now says whether it broke off.
- **A finished tap could exit before the ledger knew its end**, always so for an empty file, and the cluster waited for
  ever. The agent now waits for a node to confirm it.
