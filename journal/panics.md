# A panic in the analysis

This entry was written after the work, from its commits (69d6ad2, bc8a969, 5db29b6). No real panic prompted it.

## Problem
The program aborted on any panic. Taps resend what has no answer, so a slice that makes the tracker panic would follow its shard from node to
node and end each in turn. The ordinary remedy for a crash, failover, is what spreads it.

## Options
Only the last was built.

| option | fault |
|---|---|
| skip the slice and go on | the tables may be half changed, and records from them would be silently wrong |
| stop the shard in that node alone | the next owner, or the next start, meets the slice again |
| stop answering for the shard | the taps' buffers fill with its slices, and then all shards lose packets |
| **mark the shard as stopped in the ledger, and refuse its slices** | that shard's packets go to the spools until an operator resumes it |

A worker's records since the last commit mix all its shards. So the node drops everything that it has not committed and loads its shards
again, as after a fence. It first waits for a heartbeat, so that a bug which strikes many shards costs one reload.

The fault may be in the stored connections, not in a slice. A stopped shard still closes them, and if that panics too they are frozen on disk
until a fixed program resumes the shard. No acknowledged packet is given up without `abandon`.

Unwinding has its own danger: a node with one dead thread goes on reporting that it is well. So a panic still aborts, except inside
`crosstap_panic::contain`.

## How it is tested
`sim/src/panics.rs` plants a panic in one shard's slices, and another in the closing of records. It checks that no other shard has a partial
record, that only the first owner meets the bug, that the kept slices are those that were sent, and that every acknowledged packet is
exported after the fix. No test makes a real node panic, since the product has no switch for it. A stack overflow, a failed allocation and an endless loop are not contained.
