# A takeover counted frames twice that the two agents had timed differently

**Found by.** An outside check by a model that wrote none of the code. The case of an upgrade was a known issue.

**How it showed.** An ERSPAN III mirror's delay rose by 8 ms just before a successor started. Ten takeovers of ten counted three frames twice, in whole records.
And after a change of the protocol no node has the predecessor's tallies, so nothing checked a takeover at all.

**Cause.** Each agent takes off the delay beyond the fastest frame that it has itself seen. Tallies had only the number of packets, which agrees if as many cross a batch's start as its end.

**Fix.** A batch knows its *movable* packets: ERSPAN III's, and those that the ring had to stamp itself. The tally has a digest of them, without their times.
A successor gets tallies while it waits, and waits until the digests agree, or else declares a gap. A line that has no tally is a gap if a movable packet is near it.
Heartbeats now carry every tally, and not only the latest.

The kernel tells which frames a ring has stamped: they lack `TP_STATUS_TS_SOFTWARE`. With two rings on one veth, all 3,004 frames without that flag had two timestamps, and none of the 6,013 with it.
Four differed by over 4 µs, and the worst by 189 µs, so the slack is 1 ms. A checksum of the slices' bytes was turned down, since they hold the times and would always differ there.

A pipe does not pass that flag on, so there all of the host's frames are movable.

The first version still had gaps in two runs of three, because the cluster can commit a batch before the successor has sealed its own. It now waits for a later batch that it can compare.
Three runs of ten takeovers then had exactly 76,800 packets each, and no partial record.

**Left.** Without tallies, a successor cannot know that its predecessor restamped a frame that reached its ring late. That has not been seen to miscount.

**Test.** `as_many_packets_but_others_put_a_takeover_off_and_are_a_gap_if_it_cannot_wait`, `a_takeover_without_the_predecessors_tallies_is_a_gap_if_a_packet_may_have_crossed_the_line`,
`two_captures_differ_only_in_the_times_of_frames_that_say_so`, and `crates/protocol/tests/vouching/movable.rs`.

**Cost.** A hash for each movable packet. Such a takeover may wait a minute. An upgrade that changes the protocol is a gap of 1 µs at a busy ERSPAN III tap, and mostly at a veth that is busy with the host's own TCP.
`scripts/takeovers.py` has such veths. Its upgrade from 0.7.0 counted all 883,596 segments exactly, but 29,076 of 34,920 records were partial, so that run now fails. Its takeovers within one release had none partial.

## The fix made a pipe's takeover a gap
**Found by** a tester of the fix, a model. With the host's own TCP in a live pipe, a takeover took 62 s, and 1,400 of 3,667 records were partial.

**Cause.** The host's frames were movable if they were read one by one, and not in a burst. That depends on how the reads fall, so equal batches had other digests.

**Fix.** Both ways take their notes from one function. The test is `the_hosts_frames_give_the_same_tallies_in_bursts_as_one_by_one`.
