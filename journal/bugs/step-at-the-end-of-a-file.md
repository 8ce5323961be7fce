# A step back at the end of a file has the next file left out

This describes 0.6.0. Such files are [now refused](../files-that-overlap.md), and the tests ask for that.

**Found by** the fixer of [rotations of light links](rotations-of-light-links.md), while writing a test. It is open, and was in 0.5.0.

**How it showed.** A tap's clock stepped back by 30 s within the last 64 frames of a rotation's file. The next file was "not read, because it begins before" that one ends, and the command failed.

**Cause.** A step is believed only after 64 more frames, and at the end of a file it waits for those of the next. Meanwhile the capture was taken to have reached the time from before the step.

**A fix that was undone.** If the last two frames were both from after such a step, theirs was the time reached. An independent tester then gave one tap two captures that overlap, the first ending in five early
timestamps. `analyze` exited with 0, and 1,709 whole records lacked a direction. A refusal is the lesser evil. Join the files with `mergecap -a`.

**Tests.** `rotations::a_step_back_among_the_last_frames_…` in `crates/analyze` is expected to fail. `rotations::a_stray_timestamp_at_the_end_…` holds the refusal.
