# `report taps` booked refusals and drops on the next minute, and lost some in a restart

**Found by** an independent tester of the fixes. An independent tester of the operator's tools showed the second half.

**How it showed.** What a tap lost in a minute's last seconds counted in the next minute. A tap had 21,528 packets refused, its agent was restarted within 10 s, and `refused` was 0.

**Cause.** The leader wrote down the agent's running totals every 10 s, as they stood. Nothing said where a minute ended, or what an agent had come to before the next began at zero.
A reader saw a new start only if the total had fallen.

**Fix.** Every node keeps each agent's totals by the minute of its watermark (`ingest/losses.rs`). A sample has those of its own minute. Once a minute is over, the leader adds a sample with
the totals that it ended on. For an agent that has been replaced, it adds that one's last totals and then zeros. These are ordinary samples, microseconds apart, so the format is as it was.

| On real processes | 0.5.0 | Now |
|---|---|---|
| 998 drops behind a pcapng pipe, whose agent is restarted | 818 | 998 |
| those by minute, truly 144, 718 and 136 | 145, 538, 135 | 153, 718, 127 |
| refusals just before a restart | 0 of 21,528 | 20,164 of 20,164 |

A pcapng pipe's batches are held for 2 s, and so its drops count that much early.

**Rejected on paper.** Null wherever a total rose across a range's edge would be null for every range of a tap that keeps dropping. Sampling more often only narrows the error.

**Cost.** One more small file in a minute that ends on losses, and two for a restart after losses. If several agents with losses follow each other within a minute, the total is null, as for two runs at one time.

**What that left.** A new leader did not know what the last one wrote. So what was lost since that one's last sample counted in the minute of its own first, and an agent that was replaced just then
was missed. Since summaries of version 4, [agents count by minute](../figures-in-summaries.md#refusals-and-drops), and the fix above is gone.

**Tests.** `upkeep::drops::tests` in `crates/node`, and `refusals_are_reported_in_their_own_minutes` in `crates/cli`.
