# H3: a node that was added but not started stopped failover, or the cluster

**How it showed.** With a fourth voter declared, a dead node kept its shards, and 574 records were late. `add-node` on a cluster of one halted it.

**Cause.** Three places counted declared nodes. The controller wanted reports from most declared voters, although Raft admits one only once it
has caught up. The copy rule wanted a second disk. An agent on the node's host waited for a second node's clock; the first fix missed
that, and the new test found it.

**Fix.** The controller is told Raft's voters, and nodes report to those too. For copies and clocks, an added node counts from its first start.
A cluster that has never committed still waits for all that are declared, so one founded with two nodes never commits to a single disk.

**Cost.** A cluster of one keeps a single copy until its second node has started, as it did before `add-node`.

**Tests.** `voters_that_raft_does_not_count_yet_keep_no_dead_node_from_being_fenced`, and
`a_cluster_of_one_goes_on_while_an_added_voter_has_yet_to_start` with real processes.
