# New nodes that heard no tap outvoted the old ones, and were given shards

**Found by** an independent tester of the operator's tools.

**How it showed.** Four nodes were added to three, behind a firewall that kept the taps out. They got 15 of 24 shards, every tap was given up on, and 300,927 of 586,159 packets were refused.

**Cause.** A tap that most nodes miss is taken to be at fault. The new nodes were most, and so passed for well.

**Fix.** A node without shards gets none while it has missed a tap for `failure-timeout` longer than any owner, unless an owner would give that tap up. Comparing the silences keeps it out
through a tap's stall too. And a tap is given up on only if an owner is among those that ask.

An independent tester of the fix found that a killed agent was then waited for 24 s, if its links to the owners were reset and only a node without shards saw a close. An owner's
reset now counts as its vote once any node has seen a close (`a_node_without_shards_vouches_…`, seen to fail first).

The same tester restarted all nodes. No silence shows in the first moments, or while the owners miss the taps too, so the new nodes got shards after all, and about 60,000 packets were refused.
Now a node reports whether its process has yet to hear a live tap that the cluster waits for. If so it gets no first shard while any owner is left (`a_node_that_has_yet_to_hear_the_taps_…`, seen
to fail first). The wire changes.

Taking such nodes out of the count altogether was rejected. A tap that loses its links one by one would then drive all shards to the last node that hears it.

**Not covered.** They still count towards most nodes, so an owner that misses a tap beside them is not fenced, and the tap is given up on after `max-lag`. A tap that the owners
have given up on keeps nobody from having shards, or one dead tap would keep every new node idle. `a_node_that_does_not_hear_a_tap_that_is_given_up_…` is expected to fail.
Nothing is left to try. While no node hears the tap, a node behind a firewall reports just what a sound one does. Keeping both out would also keep out every node that returns, so restarts during
one tap's outage would drive all shards to the last node. Moving the shards back when only a few hear the returning tap is the rejected rule above.

**Cost.** A node that returns waits for its shards until the taps have reached it, also if most nodes return with it. If a tap is away, it waits until that is given up on.

**Test.** `nodes_without_shards_get_none_and_give_up_on_no_tap_…` in `crates/cluster` was seen to fail first.

**Since 0.6.0.** The case of a tap that is given up on is closed, and the report is gone: a node [has to be admitted](../admission.md).
