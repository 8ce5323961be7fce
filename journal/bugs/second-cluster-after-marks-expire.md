# A second cluster could be founded once the nodes' marks had expired

What is open below was closed by [stating the founding and the sink](../stated-sink.md), which replaced the guesses described here.

Found by an independent tester of the operator's tools.

## How it showed
The marks in `nodes/` were deleted by hand, to stand for the lifecycle rule that the manual advises. A node with an empty disk and its
first, one-node configuration then founded a cluster beside the running one, and took packets from its agents.

## Cause
Only the marks tell a founder that the sink is in use, and a node wrote its mark only at a start and after an outage.

## Fix
A running node writes its mark again every minute, so a rule by age never finds it old. Records could not serve as the sign: the manual
lets an operator found anew beside them, by removing `nodes/`.

## Cost
One small write a minute for each node. Marks still expire if the whole cluster is off for longer than the rule allows, and marks that
are removed by hand are away for up to a minute. No real lifecycle rule was run.

## Open: while the whole cluster is off
Nothing runs that could renew a mark, and a rule by age then leaves one of two sinks. If it covers everything, the sink is empty, like a new one, which must be founded on.
If it spares summaries or the marker, the sink is the one that the manual has an operator make to found anew, by removing `nodes/`. Asking for another sign of consent would break that
procedure and still miss the first case, so no fix is possible. It also takes all voters of the founder's file with empty disks. Spare `nodes/` in the rule.
`no_cluster_is_founded_where_the_marks_of_one_that_is_off_have_expired` is expected to fail.

## Test
`sink::tests::a_running_node_renews_its_mark_so_that_no_cluster_is_founded_beside_it` in `crates/node`.
