# H5: a hung disk stalled shards for good, or filled its node's memory

**How it showed.** With reads hanging on one node, the shards that moved to it never loaded, though the other holder had every piece. With
syncs hanging on the leader, every pack file sent to it waited in memory.

**Cause.** A node waited for its own disk without limit, and the disk's queues had no bound.

**Fix.**

- While the oldest read of its own disk takes over 1 s plus 50 ms per MB, a node asks the other holders. The read stays pending and is still
  believed. A plain time limit was rejected: a slow disk with the only copy would never be read, and a failover's long queue would time out whole.
- Once all reading or all writing threads have been stuck for 5 s, further reads or writes fail at once.
- A write of the Raft log that takes 60 s has failed, and the node exits as it does for any such failure. Its entries would pile up otherwise.

**Cost.** A disk that pauses for a second has its pending reads repeated over the network.

**Tests.** Those in `crates/cluster/src/copies/fetch.rs` and `crates/node/src/disk.rs`, and `a_log_whose_write_hangs_fails_and_lets_its_node_end`.
