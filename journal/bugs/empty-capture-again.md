# An idle link's next empty capture was turned away

**Found by** an independent tester of the clients and connectors. It was new in 0.5.0.

**How it showed.** Each hour's files were fed in turn, and a standby link's held only a header. From the second hour on its agent failed, the other tap waited for 24 s, and all records were partial.

**Cause.** All such files have the same bytes, and so were one feed, which a new run fences. Also, an empty feed is over at once. If it began a run, the next tap seemed to begin another, and it was waited for again.

**Fix.** A capture without a frame is known by its path and time of change too.

**Failed attempts**, neither of them released.
- An empty feed that began a run was not waited for again. But one that came too late for its own run passed for the first of the next, and 600 records were whole and `one_way`. An independent tester of the fix found that.
- It then counted only if its tap had finished the last run. A second empty file for that run did the same harm, if the next followed within `max-lag`: 160 of 160 records were whole without that tap. Its fixer found that by reading.

**Rejected on paper.** With a random id, giving the same command twice would begin a run that waits for the other taps.

**Still open.** An empty file that ends before any other tap of its run has begun does not count for that run. Its tap is waited for up to `max-lag`, and the records are then partial, as in 0.5.0.
No rule can mend that. The file has no time, so the first of one run and a further one of the last look the same, and need opposite answers. A needless partial mark is the lesser harm.
Feed the empty file after the others have begun.

**Cost.** A copy of an empty file counts as another capture.

**Tests**, in `agents` of `crates/cli`. `an_idle_links_empty_captures_…` covers the fix, and `a_further_empty_capture_…` was seen to fail with the second attempt.
`an_empty_capture_that_is_fed_first_…` feeds the same files as that one, and is expected to fail.

**A limit**, from an independent tester of the fix. The last run's empty file, fed after the next run has begun, counts for that run, whose records are then whole without the tap.
It has the very bytes of that run's own empty file, so no rule can tell them apart.
