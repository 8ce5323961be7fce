# A node that died in a write left records that never expired

**Found by** a tester of histories, a model that wrote none of the code.

**How it showed.** After a kill during a write, a hidden `.tmp` file with whole records was all that was left of an expired minute.

**Cause.** Listings leave hidden files out, so retention never saw it.

**Fix.** Retention deletes such files with their minute. That costs one more listing of each expired folder in a directory.

**Test.** `what_a_dead_writer_left_unfinished_goes_with_its_minute`.
