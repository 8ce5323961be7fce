# What a held-up capture tool dropped was no gap

This describes 0.6.0. [One rule](../fresh-frames.md) has replaced its fix and its tests.

**Found by** an independent tester of the fixes. The fix for [held-up pipes](held-up-pipe.md) caused it.

**How it showed.** `dumpcap` was paused for 16 s, and its own buffer overflowed after 2 s. 28 of 132 records were whole and `one_way`. Release 0.3.0 marked them all.

**Cause.** The watermark now waited for the pipe, so its backlog was no longer late, and made no gap. The tool does not report its drops.

**Fix.** A frame that comes over 2 s and `max-skew` late makes a gap, from the watermark to the present.

**Not chosen.** Marking only unusual silences in the backlog would miss a loss that is shorter than the link's usual pauses.

**Cost.** A hold-up of the tool or the agent is a gap for all of its length, even if nothing was dropped. Its frames are still counted at their true times.

**Why that cost stays.** Take a tool that wakes after 10 s, and whose last buffered frame is half a second old. Either the link was quiet for that half second,
or the tool's buffer was full and it dropped a connection. The pipe gives the same bytes at the same times. The first case asks for no gap and the second for one.
Even a gap of that half second alone would mark the records of 18 s on either side. It does not help to see that the pipe never filled while the agent slept, since the tool may have slept too.

**Tests.** `pipe_pace::tests::a_backlog_shows_once_…` in `crates/agent`, and `live::the_time_after_a_pipes_backlog_…` in `crates/cli`.
`pipe_pace::tests::a_pipe_that_stalls_within_max_lag_…` shows the cost, and is expected to fail.
