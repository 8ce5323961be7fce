# ERSPAN frames that were lost across a change of agent were no gap

**Found by.** A tester, a model that wrote none of the code, in 0.9.0.

**How it showed.** A light session lost 12 s of frames, and its agent was reloaded meanwhile. All 6 damaged records were whole. A plain restart did the same.

**Cause.** A session's last number lived only in the process.

**Fix.** The agent [leaves it on its host](../what-agents-pass-on.md), and the next one compares its first frame with it.

**Test.** `frames_that_were_lost_before_a_restart_are_a_gap_once_the_next_one_shows_it`, and the module `counts` in `crates/feed`, which also has the sound cases.

**Cost.** One small synced file for each batch, at taps with ERSPAN. A frame that a restart misses makes a gap of all time between its session's neighbouring frames. Agents without a spool, or on two hosts, pass nothing on.
