# An idle link's next empty capture was turned away

**Found by** an independent tester of the clients and connectors. It was new in 0.5.0.

**How it showed.** Each hour's files were fed in turn, and a standby link's held only a header. From the second hour on its agent failed, the other tap waited for 24 s, and all records were partial.

**Cause.** All such files have the same bytes, and so were one feed, which a new run fences. Also, an empty feed is over at once. If it began a run, the next tap seemed to begin another, and it was waited for again.

**Fix.** A capture without a frame is known by its path and time of change too. A tap that a run expects reopens no others if only empty feeds are over. The node proposes `Admit` for that, so logs replay as they did.

**The fix caused a bug**, which an independent tester of the fix found before it was released. An empty file that came too late for its own run passed for the first of the next, which then did not wait for that tap:
600 records were whole and `one_way`. An empty feed now counts for a new run only if its tap had finished the last.

**Rejected on paper.** With a random id, giving the same command twice would begin a run that waits for the other taps.

**Cost.** A copy of an empty file counts as another capture. It has no time, so its agent ends at once: one that is fed two hours ahead of the other taps is missed in the second.
A second empty file for one run is taken for the next run's, if that follows within `max-lag`. The tap has then finished, and is not waited for.

**Tests.** `agents::an_idle_links_empty_captures_…` in `crates/cli` fails with the binary from before the fix.
`an_empty_feed_has_had_its_part_…` in `crates/cluster` failed with its first form.
