# A rotation into files of a few seconds can have needless gaps, or be split

**Found by** the fixer of [rotations of light links](rotations-of-light-links.md), who cut sound generated traffic into files of 2 to 10 s. Both were in 0.5.0. The gaps are open, and the split is fixed by a refusal.
The same traffic in one file for each tap is whole.

## Gaps between files

**How it shows.** Complete rotations of 2 to 150 packets a second are said to lack time between two files. In one, 58 of 66 records were partial.

**Cause.** A change of file is judged by the two files alone. A silence is unusual if it is four times as long as any within them, and a file with one burst has no long silence.
A connection with data in the later file and no packet in the earlier one then counts as opened in a missing file, though it was only idle. A period without a frame also has no file, which is [a hole](rotations-of-light-links.md).

**Why it is not fixed.** The two files have the bytes of a capture that was restarted between them. The tap's other files could show that such silences are usual, and which connections are old.
But that would also excuse a true gap that is no longer than some earlier lull. Whole records that lack packets are worse than needless marks, so it was not tried.

**Way round.** Rotate less often, or join the files with `mergecap -a`. That took two sets from 58 of 66 and 867 of 1,003 partial records to none.

## A split into taps

**How it showed.** Among 60 files of 2 s with thousands of retried handshakes, one pair passed for the same traffic on two clocks. The rotation became several taps, with false offsets of up to half a minute,
and nearly all records were partial. With two such files alone, the records were whole, and had the wrong taps and times. A warning named the offset.

**Cause.** A SYN that is retried in the later file seems to follow its answer in the earlier one. Such evidence counts if the offset makes the files cover much the same time (`show_the_same_traffic`).
It does when a file lasts about as long as the wait for a retry.

**Fix.** Two taps in series on clocks 2 s apart give the same bytes, if something between them rewrites IP IDs. Joined, they would have every packet counted twice.
So the files are [refused](stray-at-the-start-of-a-file.md), unless their names have no dates and too few changes of file are sound. With `NAME=`, or after `mergecap -a`, the 60 files give 54,328 records, none partial.

**Tests.** In `crates/analyze`, `rotations::short_files_of_a_light_link_…` is expected to fail.
`rotations::short_files_that_repeat_…` had asked for one tap. It now asks for the refusal, and for one tap with `NAME=`, and was seen to fail without the fix.
