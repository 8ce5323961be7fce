# A node with a longer `commit-interval` than the leader's was fenced

**Found by** an independent tester of the core, by reading, and confirmed by its fixer.

**How it showed.** The setting is in each node's file, so it differs during a rolling restart. A sound node that committed every 20 s was fenced by a leader whose interval was 2 s.

**Cause.** The leader judged by its own interval how long a shard may stand still, and how far a node may trail before it sheds load.

**Fix.** Nodes report their interval, and both limits go by the longest.

**Cost.** Reports have a new field. While one node has a long interval, a stuck shard on any node takes as long to notice as if all had.

**Test.** `a_node_is_held_to_its_own_commit_interval_and_not_to_the_leaders`, which was seen to fail first.
