# Packets that a finished feed had counted went to a `lost` spool

**Found by** an independent tester of the clients and connectors.

**How it showed.** A folder was fed again after its rotation had grown. The 3,240 packets of the earlier files were refused and spooled as being in no record, though all were in one.

**Cause.** A refusal was doubtful only if the feed took over from one that had broken off.

**Fix.** What is refused for being older than the feed is doubtful if the tap has had any other feed.

**Cost.** Traffic that is merely too old for such a tap is doubtful too, since the cluster does not remember which time each feed had.

**Still open.** For the same reason the new feed has a gap where it goes on, even if the earlier one had all that was refused. Without that gap, records [were whole that lacked packets](refused-start-of-a-recording.md).
Equal times would not prove equal packets, so the cluster would have to store what each feed has had. That is a new stored format, and was not tried. Feed only the new files.

**Tests.** `refeeds::packets_that_a_finished_feed_had_too_…` in `crates/cli` failed before the fix.
`refeeds::a_rotation_that_has_grown_…` is expected to fail.
