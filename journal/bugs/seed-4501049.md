# Seed 4501049: a record named a tap that had long ceased to hold it up

**How it showed.** `NeedlesslyPartial`, once [restoring the copies after 10 s](promises-that-had-become-weaker.md) had changed the seed's random draws. The record was rightly partial
for two taps of a site that was cut off. It also named a third, which was steadily 8 s late and had last been behind 20 s before the export.

**Cause.** A shard forgot the taps of an earlier wait only when it stood at the slowest tap's watermark. One that has moved stands short of that, since it lacks what the
silent taps had sent to its last owner. Its node forgot none until all shards had caught up, and gave them back to every shard then.

**Fix.** A node whose slowest shard has stood still for 4 s, while some taps are behind, forgets the others. A shard that stands still goes by its node's list.

**Cost.** None known. It changes only which taps such a record names.

**Tests.** The seed, in `seeds_that_found_bugs_pass`, and `a_moved_shard_that_stands_for_a_silent_tap_forgets_the_taps_that_its_node_has`.
