# A step of a switch's clock left wrong round trips

**Found by.** A tester, a model that wrote none of the code, in 0.9.0.

**How it showed.** After a step of 60 ms, 31 whole records had round trips of 40 or 160 ms for 100.

**Cause.** Any difference under 500 ms between the two clocks passed for delay.

**Fix.** A leap of the least delay by over 10 ms is a gap, and the new level counts from there. A fall shows at once. A rise must come between two frames, and then stay level within 1 ms for two periods of a second and eight frames, which a queue seldom does.
The leap is not corrected, because a change of the mirror's path gives the same headers unless the ticks happen to run backwards, and there the other reading is right.

**Test.** `a_step_of_a_switchs_clock_is_a_short_gap`, and `a_mirrors_queues_and_jitter_are_no_step` for the sound case.

**Cost.** Such a change of path is a gap of up to 3 s in a busy session. Steps under 10 ms stay unseen, as those of a tap's own clock do.
