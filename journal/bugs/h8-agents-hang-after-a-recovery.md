# H8: running agents hung after a recovery from an older state

**How it showed.** After `--force-vote` from a log that was behind, or a single node's start on an empty disk, agents never sent again. `status` said ready and live.

**Cause.** A tap took no assignment with a lower version than it had seen. And it would have resent from its highest ack, which leaves a hole that a shard does not accept.

**Fix.** A shard without a connected owner goes to any node that claims it, from the position that this node names. Time that the tap had an ack for, and no longer holds, is sent as a gap.
Versions still decide between nodes that are both connected. Feeding a node that is merely out of date does no harm, since it cannot commit.

**Cost.** Such a node may be sent slices in vain while the real owner is out of reach.

**Test.** `a_shard_that_has_gone_back_to_an_older_state_is_fed_again_with_a_gap` in `crates/protocol`.
