# A coarse capture clock gave round trips of zero

**Found by** an outside check by a model, as a suspicion. Another model reproduced it.

**How it showed.** With capture times in steps longer than the round trip, `rtt_min_us` and `handshake_rtt_us` were 0.

**Cause.** Two packets with one time made a sample.

**Fix.** A sample of zero makes all of a record's round-trip columns null, and reports take no more of its samples. A connection whose few samples all straddle a step still gets the step's length.
A model that tested 024b28e3 found that one side's time could still be zero. On one clock that is now null too.

**Test.** `a_capture_clock_whose_steps_outlast_the_round_trip_times_nothing`, `a_side_that_is_shorter_than_the_steps_of_its_one_clock_is_null`.
