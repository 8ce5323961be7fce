# ERSPAN frames that were lost across a change of agent were no gap

**Found by.** A tester, a model that wrote none of the code, in 0.9.0.

**How it showed.** A light session lost 12 s of frames, and its agent was reloaded meanwhile. All 6 damaged records were whole. A plain restart did the same.

**Cause.** A session's last number lived only in the process.

**Fix.** The agent [leaves it on its host](../what-agents-pass-on.md), and the next one compares its first frame with it.

**Test.** `frames_that_were_lost_before_a_restart_are_a_gap_once_the_next_one_shows_it`, and the module `counts` in `crates/feed`, which also has the sound cases.

**Cost.** One small synced file for each batch, at taps with ERSPAN. A frame that a restart misses makes a gap of all time between its session's neighbouring frames. Agents without a spool, or on two hosts, pass nothing on.

## The fix made two kinds of needless gap

**Found by.** A tester, a model that wrote none of the code, before any release had it.

**How it showed.** With a slow or full spool disk, each takeover was a gap. And a session's ID that was used again, after `forget-mirrors`, marked all 899 records since its removal. 0.9.0 did the latter too, unless its agent had been reloaded.

**Cause.** Numbers that were written late lack frames that the predecessor has delivered. `forget-mirrors` forgot no numbers.

**Fix.** The nodes tell a successor how far its predecessor's batches reach. That one has checked the frames before then, so they are not compared with the file. After `forget-mirrors`, a counter that stays silent is not passed on, and a new counter in its session is no loss.

**Test.** `stale_numbers_are_no_gap_if_the_predecessor_has_had_the_next_frame_too`, `a_forgotten_sessions_id_can_be_used_again_without_a_gap`, and `a_light_session_that_goes_on_still_shows_a_loss_across_forgetting`.

**Cost.** A session that is silent while both agents run is still compared with stale numbers. One that is silent across both `forget-mirrors` and a change of agent hides a loss in that silence. An agent hears only of a `forget-mirrors` that is run while it is the tap's.
