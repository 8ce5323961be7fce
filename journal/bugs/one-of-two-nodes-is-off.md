# A cluster of two stops while its drained node is off (open)

**Found by** an independent tester of the operator's tools.

**How it showed.** `drain-node` said "drained", and the node was stopped. Nothing was committed for 38 s, and 2,225 records were late. Nothing was lost.

**Cause.** Commits want two disks while there are two nodes. A node is drained when the others could do without it once it is *retired*.

**Why it stays.** The first promise is that a counted packet is on two disks, unless the cluster has one node. With one of two off, no rule keeps that and goes on. Leaving a node that is
draining and down out of the count was tried, and taken back: a short cut in the middle of a drain would then leave acknowledged packets on one disk. `retire-node` is the operator's
consent to one disk, and ends the stop. `drain-node` and the manual now say so.

**Test.** `the_drained_one_of_two_nodes_can_be_switched_off` in `crates/cluster` is expected to fail.
