# After `reset-time`, `report taps` multiplied a tap's gaps

**Found by** an independent tester of the operator's tools.

**How it showed.** Once real time passed the minutes that a wrong clock had stamped, 10 s of gaps read as 60 s.

**Cause.** Samples from before and after the reset interleave in those minutes. Each fall read as a restart from zero, and each rise as a gain.

**First fix.** A total that fell twice within a minute, or was back at the very value that it fell from, was null. One lone sample from before the reset that
was higher than today's still read as a gain, since its samples are also those of an agent that drops packets and restarts.

**Fix.** Drops are [stored by minute](../figures-in-summaries.md#refusals-and-drops), and any running total that falls is null.

**Cost.** In summaries before version 4, a range in which an agent restarted after drops has null totals.

**Tests.** `a_total_that_falls_is_null_unless_a_new_cluster_began` and `a_lone_sample_from_before_a_reset_of_the_time_is_no_gain`.
