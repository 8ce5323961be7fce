# A small node among large ones passes its budget after a failover

Open. **Found by** an independent tester of the core.

**How it showed.** One node had 96 MiB and the others 768. It took shards over in a SYN burst, and peaked at 104 and 106 MiB, with 12 and 48 shards. With equal budgets it took 89.

**Likely cause.** This is from reading, and was not traced. A shard's state is sized by its last owner's budget, and its deltas are fetched and loaded whole.
The tables make room for the largest shard, but have only so much to give. Second copies are also received whole, at their sender's size.

**What a fix needs.** Either every node sizes its shards and commits by the cluster's smallest budget, or deltas and copies are streamed.
The first lets one small node evict on all others. Neither was tried. Give all nodes the same budget.

**Test.** `budget::tests::a_small_node_has_room_…` in `crates/cluster` is expected to fail. It shows the first cause in the node's own sums, and does not measure a process.
