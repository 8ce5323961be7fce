# A table that was restored from a backup stayed short

**Found by** a tester, a model that wrote none of the code.

**How it showed.** After ClickHouse's disk had been restored, `ship --once` and a search exited with 0, with 4,249 of 7,119 records. Retention would then have deleted the other files.

**Cause.** Receipts were withdrawn only for an empty table or another UUID, and only at a shipper's start.

**Fix.** The table itself must show the blocks that were inserted last. A backup holds what was inserted before some moment, so a block stands for all that were confirmed before it was sent.
Each share notes such witnesses before each receipt, and its statement carries them too. If one is gone, searches fail and all receipts are withdrawn.
What retention has deleted since the backup is [marked as lost](lost-file-shipped-as-whole.md).

| Not built | Why |
|---|---|
| A serial number in `crosstap_progress` | It misses a restore of the records' table alone, and needs rights that a shipper may lack |
| The newest `last_seen` | It misses older files that were shipped after the backup |
| Each day's number of rows | An operator's `DELETE` would look like a restore |
| Seeking every receipt's block in each sweep | It would refill the old partitions that an operator drops |

**What is left.** Blocks that the table already had come in no known order, so only the last 64 and the newest stand for them. A cursor of 0.7.0 has no witness until it delivers a file.

**Tests.** Those of `crates/cli/tests/cluster/shipping/restores.rs`. Three were seen to fail, and the fourth holds the sound case.
