# Runs of the fault test with half-working faults

Most runs had six to nine scenarios at a time on four cores, often beside other tests.

| Run | Build | Passed |
|---|---|---|
| The nine `half-` scenarios | a draft of 08ed57f | 6 of 9 |
| Those, and seven cuts and restarts | a later draft | all 16 |
| 52 scenarios with faults of nodes, disks and sites | 08ed57f | 51 |
| `series-leader` | with [its fix](stale-stutter.md) | passed |
| Six `half-` scenarios, to see them fail | with the new rules switched off | 3 of 6 |
| The nine `half-` scenarios | fa78b68 | all 9; the worst record took 25.8 s |

| Failed | How | Cause |
|---|---|---|
| `half-blocked-port-leader` | Three healthy nodes were fenced | [Since fixed.](h1-leader-takes-no-calls.md) |
| Both `half-hung-disk-` | The draft script wanted the node fenced | The script was wrong: the node goes on with other nodes' disks, and no record was late. |
| `series-leader` | `Failover`: 4.2 s | [Since fixed.](stale-stutter.md) |
| With the rules off: `half-blocked-port-leader`, `half-cut-leader`, `half-crash-loop-leader` | Records took 55 s in the first two, and the third kept its shards | As expected. The crash loop and the cuts of a node that does not lead passed all the same. |
