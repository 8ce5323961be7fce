# W8: files as capture tools really write them

| how it showed | cause | fix |
|---|---|---|
| A rotation became three taps, and one's clock was moved by a second. | Segments that were answered in one file and resent in the next seemed to come after their answers. | That proof must now hold without answers whose question is in their own file, and without packets that a retransmission would equal. Otherwise the offset must make the two files cover mostly the same time. |
| A rotation's last file, not yet compressed, was a tap of its own. | `.bz2` was not known as an ending. | It is, and `.zstd`. |
| A late frame after 1,024 in order was restamped, and counted as reordered. | Frames were held for sorting only once there had been disorder. | The first reading of a file measures its disorder. A file that has any, and a long pipe, are sorted throughout. |
| Nanoseconds under the microsecond magic number gave 18 records for 3. | A fraction of over a second was added to the seconds. | If most fractions are, the file is refused, and the message gives the cure. |
| Two clocks 37 s apart in one file gave a whole `unanswered` record. | Each frame was judged alone, as a stray or a step. | If TCP frames leap back by over a second three times, and once in 1,000 frames or more, all records are partial. Frames without TCP, such as a host's own on its other clock, do not count. |
| A trailer of 200 bytes doubled a request of 200 bytes. | It looked like partial segmentation offload. | The parser keeps the length of the last excess that could not be offload, and takes that off first. Only a tap's very first frames can still be misread. |

All 235 captures and sets of captures that were at hand give the same records as before, apart from these cases.

## Cost
Sorting copies each frame, so long pipes and files with one late frame are read more slowly: 380 MB of headers through a
pipe took 3.7 CPU seconds instead of 1.2 to 1.7, in two runs each on a busy machine. A file in order is no slower. A long pipe that is not live trails by a
second of capture time. A live pipe is not looked through, so it has only its guard of the clock against two clocks or a wrong unit.

## Tests
In `crates/analyze`: `grouping::segments_that_are_resent_…`, `grouping::a_rotation_is_one_tap_whichever_…`, `clocks::a_late_frame_…`,
`clocks::nanoseconds_…` and `clocks::two_clocks_…`. In `crates/packet`: `headers::a_long_trailer_…`.
