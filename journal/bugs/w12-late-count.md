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

**A second look** at 100,000 to 200,000 packets/s found one way to such a ratio.

| Fault | Late by `status` | By the sink | Worst delay by `status` | By the sink |
|---|--:|--:|--:|--:|
| All nodes killed for 14 s | 2,627 | 1,359 | 32.21 s | 31.96 s |
| All nodes killed for 12 s, twice | 109 | 0 | 30.08 s | 29.82 s |
| All nodes stopped for 8 s, and started 6 s apart | 3,317 | 3,317 | 39.17 s | 38.91 s |
| The leader's port blocked for 45 s | 0 | 0 | 19.93 s | 19.93 s |

After a restart, `status` dated the deadlines a quarter of a second early. That is the error towards late which the manual allows where no node saw them begin. But a batch's records share a deadline,
so they all change sides together: in the first row, the 1,268 others reached the sink in their last 0.1 s. No run counted too few.

**Tests.** `outages_of_the_sink_and_of_all_nodes_are_counted_as_the_sink_shows_them` and its neighbours in `tools/sim/src/lateness.rs`, which existed.
