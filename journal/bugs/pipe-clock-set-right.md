# A pipe's clock that stepped forward was often no gap

**Found by.** A tester, a model that wrote none of the code, in 0.9.0.

**How it showed.** A clock 100 ms behind was set right, and 23 whole records had round trips of 200 ms for 100. A second step ahead, after a return, did the same.

**Cause.** Only stamps from the future counted, and the known lead never fell.

**Fix.** The known lead falls with each step back, and to any level at which the frames' least age has been steady for six periods of a second and eight rounds.

**Test.** `a_clock_that_was_behind_and_is_set_right_is_a_gap`, `a_clock_that_steps_ahead_again_is_a_gap_again`, and `sparse_frames_that_are_handed_over_in_blocks_show_no_step` for the sound case.

**Cost.** A steady delay that falls by 30 ms looks the same, and is a gap of one batch. A slow clock that is set right before its age has been steady stays unseen.

## The fix gave a sound dumpcap false steps

**Found by.** A tester, a model that wrote none of the code, before any release had it.

**How it showed.** On a light link with steady keep-alives, 17 steps were logged at three taps, and 12 of 12 records were partial.

**Cause.** Keep-alives that are in step with dumpcap's 250 ms timer have a steady age. One younger frame then passed for a step. We had guessed that blocks never keep an age steady.

**Fix.** Only a stamp from the future is a step at once. A fall of the age must last: no frame of the former age for 3 s and eight rounds, or a new steady level.

**Test.** `frames_between_keep_alives_that_are_in_step_with_the_blocks_show_no_step`, and `a_clock_that_is_set_right_is_a_gap_although_its_tool_hands_over_blocks` for a true step.

**Cost.** Batches wait up to 3 s while a fall is in doubt. If it takes longer to tell, the gap is a late one. Such a link that turns busy for good has one needless gap.
