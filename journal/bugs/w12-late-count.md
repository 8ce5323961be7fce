# W12: `status` miscounted late records

**How it showed.** On 0209a84, `status` had 292,943 late records for 124,956 after a restart of all nodes, and 79,587 for 88,649 while the leader's port was blocked. Neither run left a script.

**Cause.** Not traced in those runs. A node then dated deadlines that it had not witnessed by what it heard afterwards, which [has since changed](../counting-late-records.md#what-no-node-witnessed).

It did not recur on three real nodes with two live taps, 10,000 packets/s and 3,125 records. The sink's figures are from its files' times, counted from the end of each record's last batch.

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

After a restart, `status` dated the deadlines a quarter of a second early. A batch's records share a deadline, so they all change sides together:
in the first row, the 1,268 others reached the sink in their last 0.1 s.

**Cause of that.** A deadline that no node saw begin is worked back to the end of its batch, plus the taps' lag. One heartbeat was taken off as a margin, in case the node had
heard late. But heartbeats say how old their watermark is, and the lag allows for that already.

**Fix.** The margin is gone from the count. The decision to export early does not use the watermark's age, and keeps it. With all three nodes killed for 14 s at 20,000 packets/s, once each:

| | Late by `status` | By the sink | Worst delay by `status` | By the sink |
|---|--:|--:|--:|--:|
| Before | 255 | 255 | 32.355 s | 32.102 s |
| After | 129 | 129 | 31.713 s | 31.709 s |

**Cost.** The count has less margin towards late. A batch that arrives within a few milliseconds of its deadline can fall on either side, as it can without a restart.

**A lag that varies** was still miscounted in 0.3.0: a batch that a tap sealed late while all nodes were down was dated as if it had been punctual.
Taps now [tell when they sealed each batch](late-count-after-a-stall.md).

**Tests.** In `crates/cluster/src/lateness/lag/tests.rs`, `a_restart_moves_no_deadline_of_steady_taps` is 250 ms off without the fix.
`a_restart_moves_no_deadline_of_a_batch_that_was_sent_late_in_the_outage` was 1 s off. `tools/sim/src/lateness.rs` holds the count against the sink.
