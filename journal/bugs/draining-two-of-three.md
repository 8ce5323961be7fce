# Draining two of three nodes never ended

**Found by** an independent tester of the operator's tools.

**How it showed.** The second `drain-node` never returned, and `retire-node` refused both. If the last active node then died, nobody took its shards.

**Cause.** A drained node's objects need two disks while another draining node is a member, but only active nodes' disks count. And only active nodes
were given shards.

**Fix.** `drain-node` is refused if it would leave one active node while another is draining, and says to retire that one first. Draining nodes take
shards that have no owner if no active one is well. Retiring a dead node can still lead to the old state; `drain-node` then names the way out.

**A first fix lost data.** It asked for one disk if one node was to stay. A tester of the fixes drained three of four nodes and retired one, which
took second copies with it. The loss of the active node's disk then cost 165,336 of 191,967 acknowledged packets. That fix is undone.

**Two at once.** A tester of the core saw from the code that two such commands could both pass. Changes are numbered, so the second applies only right after the first. But it was judged
by the node's own copy of the state, which can trail Raft's. Now a node judges no change until that copy has the one before it, and the client asks again. The same held for
the other refusals that go by reports. `a_drain_is_not_judged_by_a_state_that_lacks_…` in `crates/node` was seen to fail first; the race was not seen with real processes.

**Cost.** None.

**Tests.** `the_last_node_but_one_is_not_drained_until_the_others_are_retired`, `draining_nodes_stand_in_while_the_last_active_one_is_gone`.
