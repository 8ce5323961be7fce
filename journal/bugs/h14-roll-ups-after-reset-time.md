# H14: roll-ups stopped after `reset-time`

**Seen.** With three minutes from the future in the sink, no minute of the present was rolled up.

**Cause.** The search goes back from the newest minute, and ends after three that need nothing.

**Fix.** The leader starts it at the minute that the cluster has committed.

**Cost.** None.

**Test.** `minutes_from_the_future_do_not_stop_the_roll_ups_of_the_present` in `crates/report/tests/report/roll_ups.rs`.
