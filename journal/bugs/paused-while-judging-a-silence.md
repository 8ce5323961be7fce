# An agent that was paused in a silence had less than `max-lag`

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A pause of 23 s that began 3.85 s into a busy link's silence had 42 packets refused, with a `max-lag` of 24 s.

**Cause.** The agent holds its watermark until it knows whether its mirror is dark, and that counted as part of the pause.

**Fix.** Nodes allow a tap that falls silent up to 4 s for which they had heard it hold its watermark. [That was tried in 0.5.0](quiet-pipe-has-less-than-max-lag.md), and cut other taps' connections, because all shards waited. They now go on without the tap, so that reason is gone.

**Test.** `an_agent_that_is_paused_while_it_judges_a_silence_…` in `crates/cluster`, which was an expected failure. `a_stalled_agent_has_max_lag_and_no_more_…` replaces the test that demanded the shorter wait.

**Cost.** Such a tap owes up to 4 s more before it is given up.
