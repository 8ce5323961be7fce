# One disk with slow reads held up the failover of sound nodes

**Found by** an outside check, by a model that wrote none of the code.

**How it showed.** Each read of one disk took 0.9 s, and another node rebooted. Up to 6,318 records were late, and sound nodes were fenced.

**Cause.** Only the oldest read was timed, so a queue that moved was waited for however long it was.

**Fix.** Each read is timed from when it was asked for, with an allowance for the bytes ahead of it. Then the next holder is asked too, and the slow one comes last for 20 s.

**Cost.** On a link of under 20 MB/s, objects can be fetched from both holders.

A tester, also a model, then showed that reads which only queued on a sound disk made `status` call their shards unreadable for 3 s. That now takes a single read that hangs, as before.

**Tests.** `a_holder_with_slow_reads_holds_up_no_node_that_could_ask_another`, `a_read_far_back_in_a_moving_queue_is_tried_elsewhere_but_is_not_unreadable`.

**Still open.** The outside script passed once with the first form of this fix, and then failed twice, with 5,653 and 5,579 late records. No sound node was fenced. The likely cause is state whose only running copy is on the slow disk.
`a_failover_keeps_the_deadline_although_the_only_copy_left_is_slow_to_read` shows that in the simulator, and is expected to fail. Withholding copies and `restart safe` from such a disk was not tried.
