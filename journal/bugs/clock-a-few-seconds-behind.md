# A node whose clock was a few seconds behind exported too late in a stall

**Found by** an independent tester of the fixes.

**How it showed.** A node without a vote was 6 or 8 s behind, and all taps were on one host. During a stall about 200 records were up to 3.7 s late.

**Cause.** Such a node has two clocks, its own and the taps'. The tie went to the earlier unless the committed time was over 10 s ahead of it.

**Fix.** In the vote for deadlines that margin is one batch. The votes that can refuse packets keep theirs.

**Cost.** None.

**Tests.** `deadlines_keep_the_taps_time_through_a_stall_though_the_nodes_own_clock_is_behind` now tries 3 to 19 s in place of 15, and failed before
the fix.
