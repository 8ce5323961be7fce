# A node of 0209a84 started on upgraded data

**How it showed.** In the upgrade check, the old binary ran on a data directory that the new one had written. Only its peers turned it
away. Alone, or with all nodes put back, it would have met commands and pieces that it cannot read.

**Cause.** The Raft log had gained commands, and kept the name of version 2.

**Fix.** It is version 3, with the same layout. The old release stops at once, and says to use a later one.

**Test.** `a_version_2_log_is_kept_whole_under_a_name_that_its_release_refuses`.
