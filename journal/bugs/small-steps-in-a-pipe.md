# A small step of a pipe's clock marked nothing

**Found by** a tester of 0.7.0, a model, once. Another showed it with a test.

**How it showed.** Steps of 50 to 400 ms in a pipe's timestamps gave 12 whole records wrong round trips.

**Cause.** The agent watched its host's clock for steps, but a capture card or another host has its own. Its step forward within `max-skew` looked like a silence.

**Fix.** No tool can pass a frame on before it has come. So a stamp that is 30 ms further ahead of the host's clock than those before shows a step, which is a gap.

**Test.** `a_step_forward_within_max_skew_is_a_gap_and_a_clock_that_is_only_ahead_or_slewed_is_none`.

**Left.** A clock that is behind and steps towards the right time gives the same bytes at the same moments as a tool that has become quicker after a silence.
Its round trips are then wrong as after [a slew](clocks-that-drift.md#a-slew).

**Cost.** A clock that is ahead, behind a tool whose delay varies, can have a few needless gaps until its whole lead has shown.
