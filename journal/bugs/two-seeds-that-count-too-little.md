# Two simulator seeds in which `status` showed too little lateness

**Found by** a run of 10,200 new seeds. Both fail on 0.4.0 too. One was a bug of the product, and one of the check.

## 801595: a tap was charged for a batch that had no credit
**How it showed.** A lone node died three times, and the worst delay was 22.45 s for at least 23.41.

**Cause.** The deaths only left the node with old steps to do, so it withheld credit. A tap sent part of a batch, which used up its credit. While that was on its way, the wait
looked like a narrow link's, and the batch was charged to the tap. The charge stood after the part had arrived. So the watermark trailed until the next batch, the tap showed 2 s of lag that it
did not have, and that batch's deadlines began up to 2 s late. A batch with no credit at all was charged too, if the node was heard between its sealing and the first try to send it.

**Fix.** A charge of one batch is dropped once all that was sent has arrived promptly, and the node is still at an earlier step. A longer backlog stays, so a narrow link still shows.

**Wrong guess.** That the second way was the seed's. Looking at the credit as the batch is sealed cured that one, and left the seed as it was.

**Tests.** `a_batch_without_credit_is_no_lag_though_the_node_is_heard_before_the_next_poll`, which failed on the old code, and
`the_worst_delay_is_right_after_a_lone_node_has_died_with_its_agents`.

## 4801121: the check moved the deadlines of finished records
**How it showed.** The idle timeout was cut from 40 s to 2 s during a sink outage, and `status` counted 359 late records for at least 470.

**Cause.** The nodes were short of memory, so records were evicted and committed up to 24 s before the order. The check dated them by the time at which the new timeout
would have closed them. An order moves the deadlines of open connections, and `status` was right to hold these to the 52 s that they had.

**Fix.** The check holds a record to the orders that were given before its commit. That is stricter where an order lengthens the timeout.

**Test.** `all_late_records_are_counted_if_timeouts_are_shortened_in_a_sink_outage`.

**Cost** of both: none that was measured.
