# Damage to a running node's Raft log or `pieces/` went unnoticed

**Found by** a tester, a model that wrote none of the code, as a lead.

**How it showed.** In one recorded history, `status` said `restart safe` although the leader's `raft/` had been removed, so that its next start would have forgotten its votes and entries.
The rest was found by reading: the same holds for a damaged log, and with `pieces/` removed a node would refuse every copy until it was restarted.

**Cause.** The log is read only at the start, and the node appends through its open file, also once that has lost its name. Removed pack files were missed only by the next scrub.

**Fix** (`crates/consensus/src/store/synced.rs`, `crates/node/src/store.rs`). The disk's test, on which `restart safe` rests, now also reads the log past the cache and compares its checksum, and lists `pieces/`.
A log that differs is written anew from memory, and the disk counts as one that damages. Missing packs are fetched afresh. A removed folder is made again, unless it went with its mount.
The reading is not done by the log's writer, so slow reads hold up no vote.

Another tester, also a model, then damaged and removed logs and `pieces/` under running nodes and leaders. That held, but for [the indexes](damaged-index-of-a-pack-file.md) and [the owner's note](cleared-data-directory.md).

**Cost.** Each second, one read of the log and one listing.

**Tests.** `a_log_that_is_damaged_or_removed_under_a_running_node_is_written_anew`, `a_disk_that_has_damaged_the_raft_log_is_not_vouched_for` and `removed_pieces_are_missed_…`.
