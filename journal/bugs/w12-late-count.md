# W12: `status` miscounted late records

**How it showed.** On 0209a84, `status` had 292,943 late records for 124,956 after a restart of all nodes, and 79,587 for 88,649 while the leader's port was blocked. Neither run left a script.

**Cause.** Not traced in those runs. A node then dated deadlines that it had not witnessed by what it heard afterwards, which [has since changed](../counting-late-records.md#what-no-node-witnessed).

**No further fix.** It did not recur on three real nodes with two live taps, 10,000 packets/s and 3,125 records. The sink's figures are from its files' times, counted from the end of each record's last batch.

| Fault | Late by `status` | By the sink | Worst delay by `status` | By the sink |
|---|--:|--:|--:|--:|
| All nodes killed for 15 s | 132 | 132 | 33.2 s | 33.0 s |
| All nodes killed for 30 s | 597 | 597 | 47.3 s | 47.0 s |
| All nodes' ports blocked for 20 s | 258 | 258 | 36.4 s | 36.4 s |
| The leader's port blocked for 30 s | 0 | 0 | 19.6 s | 19.6 s |

Each ran once, and none at the first runs' load.

**Tests.** `outages_of_the_sink_and_of_all_nodes_are_counted_as_the_sink_shows_them` and its neighbours in `tools/sim/src/lateness.rs`, which existed.
