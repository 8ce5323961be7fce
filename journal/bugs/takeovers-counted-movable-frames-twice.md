# A takeover counted frames twice that the two agents had timed differently

**Found by.** An outside check by a model that wrote none of the code. The case of an upgrade was a known issue.

**How it showed.** An ERSPAN III mirror's delay rose by 8 ms just before a successor started. Ten takeovers of ten counted three frames twice, in whole records.
And after a change of the protocol no node has the predecessor's tallies, so nothing checked a takeover at all.

**Cause.** Each agent takes off the delay beyond the fastest frame that it has itself seen. Tallies had only the number of packets, which agrees if as many cross a batch's start as its end.

**Fix.** A batch knows its *movable* packets: ERSPAN III's, and those that the ring had to stamp itself. The tally has a digest of them, without their times.
A successor gets tallies while it waits, and waits until the digests agree, or else declares a gap. A line that has no tally is a gap if a movable packet is near it.
Heartbeats now carry every tally, and not only the latest.

The kernel tells which frames a ring has stamped: they lack `TP_STATUS_TS_SOFTWARE`. With two rings on one veth, all 3,004 frames without that flag had two timestamps, and none of the 6,013 with it.
Four differed by over 4 µs, and the worst by 189 µs, so the slack was [at first](#the-fix-made-an-upgrade-a-gap) 1 ms. A checksum of the slices' bytes was turned down, since they hold the times and would always differ there.

A pipe does not pass that flag on, so there all of the host's frames are movable.

The first version still had gaps in two runs of three, because the cluster can commit a batch before the successor has sealed its own. It now waits for a later batch that it can compare.
Three runs of ten takeovers then had exactly 76,800 packets each, and no partial record.

**Left.** Without tallies, a successor cannot know that its predecessor restamped a frame that reached its ring late. That has not been seen to miscount.

**Test.** `as_many_packets_but_others_put_a_takeover_off_and_are_a_gap_if_it_cannot_wait`, `a_takeover_without_the_predecessors_tallies_is_a_gap_if_a_packet_may_have_crossed_the_line`,
`two_captures_differ_only_in_the_times_of_frames_that_say_so`, and `crates/protocol/tests/vouching/movable.rs`.

**Cost.** A hash for each movable packet. Such a takeover may wait a minute. An upgrade that changes the protocol is a gap of 1 µs at a busy ERSPAN III tap.

## The fix made a pipe's takeover a gap
**Found by** a tester of the fix, a model. With the host's own TCP in a live pipe, a takeover took 62 s, and 1,400 of 3,667 records were partial.

**Cause.** The host's frames were movable if they were read one by one, and not in a burst. That depends on how the reads fall, so equal batches had other digests.

**Fix.** Both ways take their notes from one function. The test is `the_hosts_frames_give_the_same_tallies_in_bursts_as_one_by_one`.

## The fix made an upgrade a gap
**Found by** the fix's author and by the same tester. `scripts/takeovers.py --upgrade-from` 0.7.0 counted all 883,596 segments exactly, but 29,076 of 34,920 records were partial.

**Cause.** A busy veth nearly always has a frame within 1 ms of the line.

**Measured.** Two rings on one veth, on a busy virtual machine, each stamped the same 189,835 frames. The older ring's time was the later one for all of them, by a median of 0.75 µs and at most 246 µs.
So a frame can count never, but not twice, and only if the successor has it just before the line. It crosses with a chance in proportion to that difference. These chances are worked out from the sample, for one line and 1,000 such frames a second:

| Slack | Frames beyond it | A gap | A packet lost with no gap |
|---|--:|--:|--:|
| none, as in 0.7.0 | all | never | 1 in 1,000 |
| 5 µs before the line | 583 | 0.5% | 1 in 15,000 |
| 50 µs before it | 20 | 5% | 1 in 400,000 |
| 1 ms on both sides | 0 | 86% | none in the sample |

**Fix.** The slack is 5 µs before the line. That takes back part of the first fix: no slack both covers an interrupted CPU and spares a busy link, and one gap makes new connections partial for five minutes.
ERSPAN III keeps its 0.5 s on both sides, since a successor cannot know what delay its predecessor took off.

**Not built.** A third socket that the kernel serves after both rings would bound each frame's other time. It would capture every frame once more.

**Result.** Three runs of the unchanged script were exact, with over 900,000 segments each, and no record was partial.

**Left.** By the table, about one such run in ten will still meet a gap. The order of the two stamps holds only if the successor's capture was opened later, and on the same interface.

**Tests.** `a_frame_that_its_capture_has_stamped_can_cross_only_a_line_just_after_it`, and `the_newer_of_two_captures_never_gives_a_frame_the_later_time` on the real kernel.
The slack of 5 µs has [since been replaced](upgrade-lost-a-packet-on-a-veth.md).

## Frames that reach the rings late

**Found by** a tester of 024b28e3, a model, behind a software mirror with a shaper. In three of five upgrades from 0.7.0, 151 to 205 whole records had a frame twice.

**Cause.** Each agent moves a frame that is over 20 ms late to its own watermark, and such frames did not count as movable.

**Fix.** They do, by 0.5 s either way. The test is `a_frame_that_came_late_to_the_rings_may_lie_on_either_side_of_a_line`.

**Cost.** A takeover behind such a mirror waits for up to a minute, and can be a gap. Waiting `max-skew` for every frame would move none, but at 6.25 M frames/s that is more than the rings hold.

**Suspected.** In an upgrade, a successor that is paused during all the late frames moves none, and so cannot know that the old agent did.
