# Promises that had become weaker since 0209a84

An independent review compared [the promises](../../docs/promises.md) and [the protocol](../../docs/protocol.md) with those of 0209a84.

## Restored

**New copies begin 10 s after a node has gone.** To [save traffic](../recovery-traffic.md), a delta with under 15 s to live got no new copy. With five real nodes, one
was killed and another 16 s later, and the cluster was not ready again in 40 s. The rule is deleted, and the same run goes on.
That costs traffic after a failure again: in the simulator, fetches were 11 or 12 s of a node's intake before the round of changes that brought the rule, and 5 s after it.
`what_a_dead_node_held_is_copied_again_after_10_s` in the simulator fails with the rule, and replaces the unit test that demanded it.

**A minority of rolled-back disks loses no commit.** See [H11](h11-voters-that-stay-out.md).

## Open
Each has a test that is expected to fail. The first three are in `tools/sim/src/waiting.rs`, and the last in `controller/tests.rs`.

| What happens | Why it stays | Test |
|---|---|---|
| With a `max-lag` over 24 s, a node fails just as a tap falls silent. After 24 s, the tap's part of the seconds that the node had not committed is refused, and goes to the spool. | Every tap had passed those packets, so their deadline runs, and only the silent tap has them. A site cut does this in one fault. 0209a84 waited and was late; the 30 s outrank `max-lag`. | `a_node_that_fails_as_a_tap_falls_silent_costs_no_packet_within_a_long_max_lag` |
| With an `idle-timeout` of 4 s, a site cut of 22 s made 10 records late by that timeout's deadline. They took 23 s. | The same choice. Keeping that deadline would refuse packets well within the default `max-lag`. The 30 s hold, and 0209a84 promised no less. | `a_site_cut_keeps_the_deadline_of_a_short_idle_timeout` |
| The leader dies just as a wait's busy connections come due, and the failover takes all of its 3.9 s. | They have 4 s left, since exporting them sooner would cut every busy connection in each wait. These are two faults, which 0209a84 excused too. | `a_failover_may_take_all_its_time_just_as_busy_connections_come_due` |
| For a minute after any owner has missed a tap briefly, a node that is cut off from a tap is fenced after 4.3 s, not 2.3 s. | At first a cut looks like a full link's stutter, and fencing for that [made 314,962 records late](../recovery-traffic.md#real-tcp-on-a-narrow-link). | `a_node_that_misses_a_tap_is_fenced_as_soon_after_a_link_has_stuttered` |

A split vote alone did not show the third. With an election of 2.4 s, 146 runs with the leader killed at different moments had no late record, but the worst took 29.98 s.

## Changed on purpose
The default `max-lag` is 24 s where it was 30 s, records that come due in a wait are partial, and so are connections that begin soon after a gap. Those keep the deadline and
the promise that no record is silently wrong. That `status` errs towards late when no node saw a deadline begin is newly in the manual, but 0209a84 did it too.
