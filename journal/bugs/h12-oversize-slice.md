# H12: an agent hung on a slice of over 256 MiB

**How it showed.** A capture without a clock had 12 M packets of one connection in one batch. The node dropped the link for the frame's size, and the agent sent it again for ever.

**Cause.** Only the receiver knew the limit.

**Fix.** The buffer drops a slice of over 248 MiB to the spool and declares the gap. A recorded feed then fails, and names the cause.

**Not taken.** Cutting a slice over several frames would count those packets, but a shard takes each step of a tap exactly once, and that rule makes resending safe.

**Cost.** Such packets are in no record. `analyze` reads them from the capture or the spool.

**Test.** `a_slice_that_no_frame_can_hold_is_dropped_and_leaves_a_gap` in `crates/protocol`.
