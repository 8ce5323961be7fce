# A pipe's clock that was 250 to 450 ms behind was no gap

**Found by.** A tester, a model that wrote none of the code, in 0.9.0.

**How it showed.** With a clock 400 ms behind, 460 of 1,034 records were whole with round trips of 154 and -144 ms for 4 and 6.

**Cause.** The correction stops at `max-skew`, while a frame is fresh for 200 ms more. Nothing used what the cluster had found.

**Fix.** All time is a gap while the ordered correction is at its limit, for any live source. The frames' age cannot decide it, since a slow path gives the same age.

**Test.** `a_clock_that_needs_more_than_the_largest_correction_is_a_gap`

**Cost.** None for a clock within `max-skew`. A tap that shares no connections with others gets no order, but its round trips are on one clock.
