# A frozen shard that was resumed could lose its connections

**Found by** an independent tester of the core, from the code.

**How it showed.** A shard was frozen for longer than `idle-timeout`, and was resumed while a tap held it up. It committed that wait, and then moved or lost its
owner. Its frozen connections were in no record.

**Cause.** A commit drops the deltas that are an idle timeout older than its position, since their connections have closed or been stored again. A frozen shard's position
moves on without its tracker, so that holds only once the tracker has made a step.

**Fix.** The first delta after a freeze is stored whole. The rule for dropping is unchanged, since logs are replayed under it.

**Cost.** One whole delta for each such shard.

**Test.** `a_resumed_shard_keeps_its_connections_though_…` in `crates/cluster` was seen to fail first.
