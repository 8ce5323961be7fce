# Readers called a commit missing that had been removed by age, or was in the old sink

**Found by** a tester of this release's fixes, a model that wrote none of the code. No release had it.

**How it showed.** After `find -mtime +7 -delete`, reports exited with 1. So did both readers after a move during a replay, with no copy.

**Cause.** The [check for lost commits](commit-with-no-file-left.md) spared the sink's first minute. It took that from the first folder, even an empty one, and left out `connections/long/`.

**Fix.** It spares what is as old as the first record files under either root. It looks for those only if a commit is unseen, so a whole sink costs nothing more.

**Test.** `a_commit_is_missed_between_others_but_not_before_the_sinks_first_file`.

The script of the move still failed in its one rerun, for another reason: the move had parted a summary from its record file. That is true of the new sink, and 0.7.0 says the same of it.
