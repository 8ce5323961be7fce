# A reload, a move or a retirement ended a dead mirror's gap

**Who found it.** An outside check by a model that wrote none of the code. A tester, also a model, found the retirement.

**How it showed.** After a reload of an ERSPAN tap's agent, 626 of 1,273 records that lacked its packets were whole. After a move to a host without the mirror it was 626 of 1,076, and after `retire-tap` and `add-tap` 666 of 1,396.

**Cause.** That a tap was busy was one bit for its whole link, in a file on its host. Nodes noted only darkness, each in a file of its own, and a new agent dropped both unless it had a predecessor.

**Fix.** Heartbeats name the busy [sources](../sources-vouch.md), and the replicated state keeps them. A new agent's time is a gap until each has shown a frame. Only `admin forget-mirrors` ends that otherwise, and `status` says so. The nodes' file is no longer written, and that of 0.7.0 is still read. The first attempt dropped the agent's file too, but a cluster that is down notes nothing. So it now names the sources and the cluster's revision, is checked and synced, and counts as busy if it cannot be read.

At first only the sources that were busy at that moment were noted. One rerun of the move then failed as before, because its traffic had paused twice for half a second just before. A source now stays noted until it is seen to fall quiet.

**Test.** `a_busy_source_is_expected_after_short_pauses_and_not_after_it_has_fallen_quiet`, `a_new_agent_goes_on_with_the_gap_of_a_source_that_was_busy_or_dark` and `a_busy_taps_mirror_is_expected_on_another_host_and_after_a_retirement_until_the_operator_forgets_it`.

**Cost.** At most one small Raft entry a second for a tap that is barely busy. A restart no longer ends the gap of a tunnel that is gone.
