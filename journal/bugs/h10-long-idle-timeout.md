# H10: a long `idle-timeout` passed the memory budget with no load

**How it showed.** With `idle-timeout = 1h`, memory and the logic thread's work grew until nodes fenced each other.

**Cause.** Every delta of every shard stayed in the cluster state for an idle timeout, since only then is each open connection sure to be in a later one.

**Fix.** A shard with 48 deltas is stored whole, and the commit, now a `CommitWhole`, drops its earlier ones. A worker does so for at most one shard
in 24 at a time, so a shard keeps about 72 at most, and the budget reserves 76. The range of the setting stays. A cluster that already has long chains
loses them within 24 commits.

Narrowing the range was the other way. It would have had to depend on shards, commit interval and memory together.

**Failed attempt.** The first version marked the dormant tables one by one, and missed a third that had just been added. A whole delta now goes through
the same list as any other.

**Cost.** Each commit stores up to a 48th of the state again on average, but only where a timeout spans over 48 commits. The defaults span 9.

**Tests.** `tools/sim/src/chains.rs` and `a_whole_delta_needs_no_earlier_one`.
