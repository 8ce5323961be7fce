# Promises that had become weaker since 0209a84

An independent review compared [the promises](../../docs/promises.md) and [the protocol](../../docs/protocol.md) with those of 0209a84.

## Restored

**New copies begin 10 s after a node has gone.** To [save traffic](../recovery-traffic.md), a delta with under 15 s to live got no new copy. With five real nodes, one
was killed and another 16 s later, and the cluster was not ready again in 40 s. The rule is deleted, and the same run goes on.
That costs traffic after a failure again: in the simulator, fetches were 11 or 12 s of a node's intake before the round of changes that brought the rule, and 5 s after it.
`what_a_dead_node_held_is_copied_again_after_10_s` in the simulator fails with the rule, and replaces the unit test that demanded it.

**A minority of rolled-back disks loses no commit.** See [H11](h11-voters-that-stay-out.md).

**No packet is refused within `max-lag`.** See [its entry](refused-within-max-lag.md), which also has what that costs in a site cut.

**A failover fits beside a long wait's busy connections.** See [its entry](failover-as-busy-connections-come-due.md).

**A node that misses a tap is fenced in 2.3 s, also after a stutter.** See [its entry](slow-fencing-after-a-stutter.md).

## Changed on purpose
The default `max-lag` is 24 s where it was 30 s, records that come due in a wait are partial, and so are connections that begin soon after a gap. Those keep the deadline and
the promise that no record is silently wrong. That `status` errs towards late when no node saw a deadline begin is newly in the manual, but 0209a84 did it too.
