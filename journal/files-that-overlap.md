# Files follow each other, run together, or are refused

**Problem.** A [stray timestamp](bugs/stray-at-the-start-of-a-file.md) at a change of file makes a rotation look like several taps. 0.6.0 refused it only if enough other changes
of file were sound, so two files were still split. Under `NAME=` it left the overlapping file out, and a stray from before the rotation got a whole record.

**Decision.** Nothing is counted. Files that are named like one rotation are separate taps only if they run together: each has its middle in the other's time. A stray stretches a file's time,
but does not move its middle. Within one tap, any overlap of over a second is refused before a record is written.

| Option | Result |
|---|---|
| The mean timestamp as the middle | Not built. One wild timestamp moves it by days, and two sound taps would be refused. The middle frame is picked from 64 samples in the first reading |
| Every overlapping pair must run together | Not built. One brief capture among many numbered taps would refuse them all. And a rotation whose clock steps back by a whole file has just one overlapping pair, which does run together. Instead, every other file must have its middle in the time of such a pair |
| Never let shared traffic count between files that adjoin | Undone. It refused `tap1` and `tap2` with an offset of about their length, which 0.6.0 corrects. It holds only for names that differ in a date |

**Cost.** More `NAME=`. Of 15 generated sets of 140 taps' files, three were refused: those with only 12 to 21 connections in 30 s.
A [step back among a file's last 64 frames](bugs/step-at-the-end-of-a-file.md) is refused too, since it has the bytes of strays at the end of another tap's capture.

**Not changed.** The needless gaps of [light links](bugs/rotations-of-light-links.md) and [short files](bugs/short-files-of-a-rotation.md). A missing file gives the same bytes, and it is the connection's own tap that may lack packets.

**Tests.** `rotations::` in `crates/analyze`.
