# A takeover threw away dumpcap's only report of its drops

**Found by.** A tester, a model that wrote none of the code, in 0.9.0.

**How it showed.** dumpcap dropped 8,863 frames, and its pipeline was replaced 26 s later. Its report met a closed pipe, and 168 damaged records stayed whole.

**Cause.** A replaced agent stopped reading at once.

**Fix.** If the pipe's header names dumpcap, a replaced agent reads on until the pipe ends, and [leaves any drops](../what-agents-pass-on.md) to the running agent as a late gap. One that is told to stop waits 2 s for that.

**Test.** `the_drops_that_dumpcap_reports_after_a_takeover_are_a_gap`

**Cost.** The old pipeline no longer ends by itself: the operator stops its dumpcap. So the tester's script, which waits for the old agent and stops nothing, times out. With that one step added it passes.
