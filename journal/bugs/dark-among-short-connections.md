# A mirror of short connections went dark without a gap

**Found by** an independent tester of the clients and connectors.

**How it showed.** A mirror with 100 connections a second, of 5 ms each, was dark for a minute. In 7 of 8 runs there was no gap, and about 6,000 records were whole and `one_way`. A live tap stayed `live`.

**Cause.** A tap was busy only if a connection was open at its last frame, so that [a test whose transfers all finish](../dark-mirrors.md) is quiet. Short connections are mostly all closed.

**Fix.** It is also busy if 16 connections began in its last second, and its traffic has been steady for 20 s. None of the 8 runs now has a wrong whole record, and the live tap is `missing`.
Three generated captures, of 53,125 records in all, have as many partial records as before.

**Rejected on paper.** Counting the connections that had a packet would make a hundred long transfers that end together dark. Without the 20 s every short burst would end in a gap.

**Cost.** A load test of short connections that runs for over 20 s and then stops, on a link with no other frame, now ends in a gap: its frames are those of a mirror that fails.
Each tap's table of activity takes 8 KiB, not 4. The speed was not measured.

**What remains.** In the first 20 s after a pause of 0.3 s, or with fewer new connections, one must still be open.

**Tests.** `darkness::tests::a_lasting_stream_of_short_connections_…` in `crates/slice` failed on the old code. `a_burst_of_short_connections_…` guards the other side.

**That cost is an open bug.** CI showed it on a test that another fix had added meanwhile, whose short connections cease on a link with no other
frame. At that tap the bytes are those of a dark mirror. The fix stays, since a needless mark is less harm than whole records that are wrong. That input
is now `short_connections_that_cease_on_a_link_without_other_frames_are_no_gap`, which is expected to fail. The test of the other fix has routing
hellos added, and the same assertion.

**Why no rule serves both.** In that input both taps fall silent within milliseconds, after two minutes of 40 connections a second. Now let the traffic go on for a little, and
the packet broker that feeds both taps fail at that instant, between two connections. It is back before the next frame that the first input has. The two pairs of captures are
the same, byte for byte, so the other tap is no help either. The second lacks packets, which may be the first of a connection that is seen later, and must have a gap.
