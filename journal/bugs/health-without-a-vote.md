# A node without a vote passed `/health` while shards were stopped

**Found by** an independent tester of the operator's tools.

**How it showed.** Voters answered 503 for shards with no readable copy, and a node without a vote 200.

**Cause.** That a shard cannot be loaded is in its owner's reports, not in the cluster state, and only voters got reports.

**Fix.** A node that has such a shard reports to all nodes. So does every node once all taps have ended, since only the holders' reports show a lost shard then.

**Cost.** In those two states, four reports a second between each pair of nodes. Not measured.

**Test.** `a_node_without_a_vote_or_a_shard_fails_its_health_check_while_shards_are_stopped` in `crates/cli` was seen to fail first.
