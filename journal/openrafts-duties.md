# What openraft asks of the storage and the network

The traits' documentation in openraft 0.10.2 was read against `crates/consensus`. Three duties were not met.

## Every vote is synced
`save_vote` did not wait for the mark that the promised candidate had won, which had [sped up elections on slow disks](control-plane.md#slow-disks).
openraft says that the vote must be on disk when the call returns, and answers peers on that basis. It now always is.

With `examples/control.rs failover 40 3` and a preloaded library that delays `fdatasync`, from the leader's kill to the next commit, median and worst of 8.
The dev profile, on a shared machine. The first two columns were taken while it was overloaded.

| | 100 ms a sync | 300 ms | 600 ms | 1 s |
|---|---|---|---|---|
| the mark is not waited for | 2.1 s, 2.2 s | 2.9 s, 3.0 s | 4.1 s, 4.3 s | 6.6 s, 6.8 s |
| every vote is synced | 2.2 s, 2.3 s | 3.4 s, 3.6 s | 14.6 s, 29.1 s; in one run none in 60 s | 9.9 s, 11.2 s |
| **and pre-votes wait out the winner's quiet period** | the same code | the same code | 7.4 s, 9.1 s | 9.8 s, 11.9 s |

The guess was that this would cost two syncs. Above 400 ms a sync, the winner's lease of 0.8 s runs out before its first answer. openraft then keeps it quiet
for 2.4 s, and the next election undid it. So after so slow a sync, a node refuses pre-votes for 3.2 s longer.

## A snapshot is stored before it is shown
`install_snapshot` published the state first. It now decodes, syncs, and then publishes.

## Time limits
The network ignored `RPCOption`. Its `soft_ttl` is 75 ms for entries and heartbeats, and 300 ms for votes. Neither has a setting of its own.

| Option | Outcome |
|---|---|
| End every call at that limit | No cluster formed in 60 s at round trips of 100 or 300 ms. |
| **Try a new link too after that limit and the longest round trip**, which openraft allows as a reconnect policy | After a kill 2.1 s and 2.4 s at 100 ms, and 3.5 s and 4.6 s at 300 ms. |

A snapshot's limit is a setting, and does end the call.

## Found in order
Writes are serialised by one thread, entries can be read as soon as `append` returns, no order of records leaves a hole, and a dropped call closes its links.
`save_committed`, `truncate_after` and `purge` need no sync of their own.
