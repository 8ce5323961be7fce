# Packets that a finished feed had counted went to a `lost` spool

**Found by** an independent tester of the clients and connectors.

**How it showed.** A folder was fed again after its rotation had grown. The 3,240 packets of the earlier files were refused and spooled as being in no record, though all were in one.

**Cause.** A refusal was doubtful only if the feed took over from one that had broken off.

**Fix.** What is refused for being older than the feed is doubtful if the tap has had any other feed.

**Cost.** Traffic that is merely too old for such a tap is doubtful too, since the cluster does not remember which time each feed had. For the same reason the new feed still has a gap where it goes on.

**Tests.** `refeeds::packets_that_a_finished_feed_had_too_…` in `crates/cli` failed before the fix.
