# After `reset-time`, `report taps` multiplied a tap's gaps

**Found by** an independent tester of the operator's tools.

**How it showed.** Once real time passed the minutes that a wrong clock had stamped, 10 s of gaps read as 60 s.

**Cause.** Samples from before and after the reset interleave in those minutes. Each fall read as a restart from zero, and each rise as a gain.

**Fix.** A total that falls twice within a minute, or is back at the very value that it fell from, is null. One lone sample from before the reset that
is higher than today's still reads as a gain; samples do not name their run.

**Cost.** An agent that restarts twice in a minute with drops has a null total for that range.

**Tests.** `totals_of_two_runs_at_one_time_are_not_added_over_and_over`. `a_lone_sample_from_before_a_reset_of_the_time_is_no_gain` is expected to
fail: its samples are also those of an agent that drops packets and restarts, so only a new format of the summaries could tell them apart.

**Nothing is left to try in this format.** The gaps' total belongs to the cluster and outlasts a reset, so a sample with a lower one is from the earlier run. But a reset need not
raise that total, and in the test it does not. A column for the run would not help the samples that are stored already.
