# A stray timestamp on a file's first frame split a rotation

This describes 0.6.0. Such files are [now refused](../files-that-overlap.md), and the tests ask for that.

**Found by** an independent tester of the fixes to captures. It was in 0.5.0. It is fixed by a refusal, but for the cases under "Still open".

**How it showed.** The first frames of one of eleven files were stamped 30 s early. Each file became a tap, with a warning. Whole records named those taps, and six had the wrong counts.

**Cause.** A stray is known by the frames on both sides of it, and a file is first looked at alone. So it seems to begin before its predecessor ends, as another tap's would.
One such change of file made the whole rotation fall back to a tap for each file. [Short files](short-files-of-a-rotation.md) and [light links](rotations-of-light-links.md) met the same fallback.

**Fix.** Another tap's capture, whose link was silent for 30 s after its first frame, has the same timestamps, so the files cannot be joined.
Instead `refuse_split_rotation` looks at what was split, and refuses with the names of the two files:

- if the names differ only in a date or time, and at least half of the changes of file are sound, or adjoin in time;
- or if they differ in one other number, which may be a tap's, and three changes are sound for each that is not.

**A wrong guess.** The first form counted every file that began after another's end. It refused taps on clocks an hour apart whose names held only the time. So a file that repeats another's traffic counts only if it adjoins it.

**Cost.** Such a rotation gives no records until it is named or joined, though the split sometimes left the counts right.
Two taps' files in one folder are refused too, if their names differ only in the time, and their clocks by one to two times the files' length.

**Still open.** These have the names and timestamps of different taps, or of a true early start:

- A rotation with too few sound changes of file is still split: two dated files, or up to four with plain numbers.
- With `NAME=`, files that seem to overlap are left out, their time is a gap, and the command fails. If the stray lies before the whole rotation, it also gets a whole record of its own.

**Way round.** Join the files with `mergecap -a`. With one or three strays, 30 s or an hour early, all 300 records were then whole, with the right counts of sightings.

**Tests.** In `crates/analyze`, `rotations::a_stray_timestamp_on_a_files_first_frame_…` and `rotations::a_broken_rotation_is_refused_…` were seen to fail without the fix.
The first had asked for one tap, and now asks for the refusal. `rotations::a_stray_timestamp_between_just_two_files_…` and `rotations::a_stray_timestamp_from_before_…` are expected to fail.

**What the refusal broke.** An independent tester showed that a tap's number after the time, as in `cap-20260101-000000-01.pcap`, passed for part of it, and two sound taps were refused.
A date now ends with its seconds. `a_taps_number_after_the_time_is_no_part_of_it` failed before.
Another tester showed that this is open after a time without seconds, or without a full date. `cap-20260101-0000-01` may well be a time to the second.
`a_taps_number_after_a_time_without_seconds_…` is expected to fail.
