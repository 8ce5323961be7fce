# Draining two of three nodes never ended

**Found by** an independent tester of the operator's tools.

**How it showed.** The second `drain-node` never returned, and `retire-node` refused both. If the last active node then died, nobody took its shards.

**Cause.** A drained node's objects needed two disks, since another draining node was still a member, but only active nodes' disks counted. And only
active nodes were given shards.

**Fix.** The rule is that of the cluster once all draining nodes are gone. Draining nodes take shards that have no owner if no active one is well.

**Turned down.** Refusing the second drain: retiring a dead node can lead to the same state.

**Cost.** Between the two retirements, some pieces have one copy, as all will afterwards.

**Tests.** `two_of_three_nodes_can_be_drained_before_either_is_retired`, `draining_nodes_stand_in_while_the_last_active_one_is_gone`.
