# A dying agent lost more than 7 s

**Found by.** A tester, a model that wrote none of the code, in 0.9.0.

**How it showed.** The node went down, and 4.8 s later the agent of a pcapng pipe was killed. It lost 8.5 s.

**Cause.** The 5 s until a batch is written count from when its source lets it go. A pcapng pipe holds it for 2 s, a card for 2.5 s, and a quiet pipe for up to 21 s.

**Fix.** In part, by another change: with no node connected, batches are written at once, and the tester's script passes. Nodes that stay connected and commit nothing still leave it open.
Counting the hold would write every batch of a card that has waited 2.5 s for its commit, at up to 93 GB an hour. How often commits at full load take that long has not been measured. It would not help a quiet pipe, whose frames are still in the feed.

**Test.** `a_dying_agent_loses_7_s_at_most_although_its_source_holds_batches`, which is expected to fail.

**Cost.** None.
