# A stray timestamp on a file's first frame splits a rotation

**Found by** an independent tester of the fixes to captures. It is open, and was in 0.5.0.

**How it shows.** The first frames of one of eleven files were stamped 30 s early. Each file became a tap, with a warning. Whole records named those taps, and six had the wrong counts.
With `NAME=` that file is left out, its time is a gap, and the command fails. Strays at the end of a file do no harm.

**Cause.** A stray is known by the frames on both sides of it, and a file is first looked at alone. So it seems to begin before its predecessor ends, as another tap's would.

**Why it is not fixed.** Another tap's capture, whose link was silent for 30 s after its first frame, has the same timestamps. Joining that to the rotation would be as wrong, so no fix was tried.

**Way round.** Join the files with `mergecap -a`.

**Test.** `rotations::a_stray_timestamp_on_a_files_first_frame_…` in `crates/analyze` is expected to fail.
