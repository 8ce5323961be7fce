# `feed_gap_ms` was far too small after a buffer overflowed

**How it showed.** After an outage of 40 s with small buffers, `feed_gap_ms` and `tap_gap_seconds_total` were 166 times smaller than the time in `report gaps`.

**Cause.** They were the mean over the shards. A full buffer drops slices, so only the shards that had packets in a batch have a gap there.

**Fix.** A commit tells where its gaps lie, and the cluster state counts time once if any shard lacks it. It remembers only the gaps that the slowest shard has yet to pass.
In the same outage, all seven taps now agree with `report gaps` to the second. The sums of earlier releases stay in the total, as means.

**Not chosen.** A gap in every shard for each drop would mark records that lack nothing. The largest sum of any one shard is still too small, since each batch hits other shards.

**Tests.** `state::gaps::tests` in `crates/cluster`, and `holding::the_time_in_which_a_full_buffer_drops_…` in `crates/cli`.

## Its test failed by chance

The test held the gap to the time that it had itself run, and failed in one of two runs of CI at c5272db7, and in 8 of 12 side by side. The bound was wrong.
A pipe's feed begins 2 s before its agent does, and that time counts as a gap if the node has passed the feed's first batch before the next arrives.
The slower election of earlier builds probably hid those 2 s. The bound is now the time that the agent's own history shows as lossy or dropped.
In 16 runs the gap equalled that 8 times, and was 2 or 2.25 s less in the others.
