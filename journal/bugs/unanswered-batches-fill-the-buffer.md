# Nodes that answered nothing overflowed a buffer beside an empty disk

**Found by** a model that listed what the manual admits.

**How it showed.** The manual said so. In a test with a buffer of 20 s, nodes that took batches for 90 s and committed none had packets dropped.

**Cause.** A slice that has been sent stays in memory, so that one which the disk loses is surely in no record. New ones were sent at once.

**Fix.** Once shards that have waited 5 s hold half of the buffer in sent slices, a shard is sent nothing new until it has answered. The rest goes to the disk, and that wait is not the tap's lag.

**Test.** `nodes_that_take_batches_and_answer_none_overflow_no_buffer` in `crates/agent`.

**Cost.** While that lasts, a shard gets one batch for each answer.
