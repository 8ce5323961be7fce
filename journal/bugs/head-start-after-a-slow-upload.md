# After one slow upload, a node that was cut from the sink got no help in time

**Found by** an independent tester of the core.

**How it showed.** The store hung for 4 s. Twenty seconds later one node was cut from it, and 1,284 of 15,096 records were late, by up to 15 s.

**Cause.** A file's second holder left it to the first for four times its own slowest upload of the last one or two minutes.

**Fix.** A slow upload counts for that only for as long again as it took. On a narrow link slow uploads follow each other, so the head start stays.
The simulator's backlog test still has 0.95 to 0.97 of the link's bytes in new files.

**Cost.** None was measured.

**Tests.** `a_slow_upload_raises_the_allowance_and_the_head_start_for_a_while` failed before the fix. It used to demand the long head start a minute
later, which was the bug.
