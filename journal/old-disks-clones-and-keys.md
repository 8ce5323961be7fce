# Old disks, clones, strangers and revoked keys

## Problem
The manual admitted six ways in which a small cluster or an agent could be misled, and one more was a known issue. A model listed them by reading. Each was split into what a rule can close, and what no observer can tell.
[Files that are gone](counted-files.md) have their own entry.

## Fixed
| Fault | Rule | Turned down, by reasoning |
|---|---|---|
| A restored ticket founded a second cluster in an emptied sink. [The earlier proof](last-rows.md#a-restored-ticket) had left the clock out | The ticket states its time, and holds within an hour of that, either way | The file's own time, which copies and backups change |
| A lone node that woke, or got its sink back, published beside its clone until its next look | It reads the seat before each upload, for one more request | A lease, which a slow sink would never renew in time, and a paused machine's clock would not end |
| A node that had missed a revocation took that key's order, and passed it on once it met the leader. The manual had spoken only of admitting the key; a test showed 0.8.0 adding a tap for it | An order waits for most voters' fresh answer, whose links bring their lists. It needs them anyway | Refusing every link meanwhile, which would take `status` and `admin revoke` away in a cut |
| An agent that restarted in an outage fed a retired node's trial cluster | It leaves its cluster's number and members in its spool directory, and the next one goes on as it would have | Asking a cluster to name most of the file's nodes, which a cluster of one cannot while its next nodes are yet to be added |
| `drain-node` was confirmed by an only voter that ran alone | It is refused like other orders. It cures nothing | |
| Serial numbers left six delete markers a minute for each node in a bucket with versioning | There a file keeps its name, and holds the later numbers. After a start or a failed write a new name is taken, since that write may yet arrive | Two names in turn, of which a late write can lower the higher |

The ticket's test found another fault. A refused founding left the directory that it had made, which the next attempt, even by `admin found`, took for a bare mount point.

## No observer can tell
In each row the harmless history must go on.

| Harmful | Harmless | What is the same | Faults |
|---|---|---|---|
| The sink and all nodes' disks are restored to time T | All were switched off at T | Every disk and the sink. Live taps' time since T is a gap in both | A rollback of all voters |
| A lone node is cut from its sink and acknowledges, while a clone starts | A sink outage for the one, a dead holder for the other | All that each sees, since they share only the sink | Two, in a cluster of one |
| A cluster of one moves its sink. Its disk and its file are rolled back, and the old sink returns without the note | It stopped before the move | The disk, the file and that sink, none of which names the new one | Three |
| An agent with no memory starts in an outage, and a retired node in its file has founded a cluster | That node is a cluster of one, and the file's others are yet to be added | The file, the keys and every message | An outage, a stale file, and a retired key in use |
| A node that has met no other since a revocation tells that key its status, without addresses | The same cut with no revocation | Its disk and every message | |
| The same node and a stolen voter's key make a majority of three | That voter is genuine | Likewise | Two |
| A ticket is restored within its hour, with empty disks and an empty sink | `init` has just run | Every byte, and the clock | Three |

`add-node` and `retire-node` can still be confirmed and lost. That takes all other nodes down, and then the loss or rollback of the only voter's disk before any of them has run. No second disk could have the order.
Refusing it would leave a dead node neither replaceable nor retirable, and a cluster of one unable to grow. Keeping it in the sink would let whoever can write there command the cluster.
The loss shows: an added node logs that it waits to be added, and the voter waits for the retired node by name.
