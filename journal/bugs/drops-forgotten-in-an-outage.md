# `report taps` lacked drops if every node restarted during a sink outage

**Found by** a model that reasoned from the code. It was a known issue.

**How it showed.** Packets that were refused during the outage were in no row, if their agent had ended or they were over 15 minutes old at the restart.

**Cause.** The counts were only in the nodes' memory until the leader could write them.

**Fix** (`crates/node/src/upkeep/kept_drops.rs`). While its sink is away or the outbox is late, each node stores the counts on its own disk every 2 s, and writes them once that is over.
This replaces the followers' turn after each 10 minutes of outage.

**Cost.** After an outage, each node writes one small file for each minute of the last hour that had losses.

**Test.** `refusals_in_a_sink_outage_are_reported_though_every_node_restarts_in_it`. It replaces an expected failure that demanded another cure: that agents repeat their counts for ever.
