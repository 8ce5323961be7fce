# A killed agent's refused packets were deleted by the next

**Found by** the seeded test of the tap's store.

**How it showed.** In 1 of its first 60 seeds, a slice that had been on the disk was in no record and no spool.

**Cause.** Each file's note says how far its shards had committed, and the next agent took all older files for answered. But a refused slice may still be on its way to the spool, or not even read back.

**Fix.** A note says so only of the time before the oldest file that has such a slice. Its bytes are as they were.

**Test.** `each_stored_batch_is_counted_once_or_spooled_…` in `crates/agent`.

**Cost.** After a kill, a `doubtful` spool can hold a few more packets that are in records.
