# A step back at the end of a file had the next file left out

**Found by** the fixer of [rotations of light links](rotations-of-light-links.md), while writing a test. It was in 0.5.0.

**How it showed.** A tap's clock stepped back by 30 s within the last 64 frames of a rotation's file. The next file was "not read, because it begins before" that one ends, and the command failed.

**Cause.** A step is believed only after 64 more frames, and at the end of a file it waits for those of the next. Meanwhile the capture was taken to have reached the time from before the step.

**Fix.** If the last two frames are both from after such a step, theirs is the time reached. The records are then those of one joined file.

**Limit.** With one frame after the step, or none, the next file is still left out, and the command fails. Those are the bytes of two captures that overlap, the first of which may end in a stray timestamp.
Reading on would give whole records that lack a direction.

**Tests.** `rotations::a_step_back_among_the_last_frames_…` in `crates/analyze` was seen to fail first. `rotations::a_stray_timestamp_…` holds the limit.
