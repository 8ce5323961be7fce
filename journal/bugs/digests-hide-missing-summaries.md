# Digests hid missing summaries from long reports

**Found by** a tester, a model that wrote none of the code.

**How it showed.** While a moved sink was being copied, a report of four hours gave 182,194 of 231,596 packets. After an hour's summaries were lost,
one gave 339,657 of 449,736, from 334 s later on. Both had status 0 and no note, although shorter reports named the loss.

**Cause.** Readers audit no minute that a digest covers, and the writer's audit had three holes. It passed over parts without folders. It cannot tell
what a sink's oldest end lacks, which in a new sink is all the time before the move. And it never looked again while a digest's own files were unchanged.

**Fix.** Empty parts are audited. A cluster digests no span at its sink's oldest end, unless retention made that end. Every round audits again, which also withdraws the wrong digests of earlier releases.
An audit by each reader would be immediate, but lists every minute, which is what digests are there to spare. Putting the stated counts into the digest's name would have voided all existing digests.

**Test.** `no_digest_hides_a_part_that_has_lost_all_its_files`, `no_digest_hides_what_has_yet_to_be_copied_into_a_new_sink`, `a_digest_is_withdrawn_if_a_loss_shows_only_after_it_was_made`.
`late_and_abandoned_traffic_shows_once_the_writer_has_come_round` changes its sink's first minutes, so that sink now begins a day earlier. Its assertions are the same.

**Cost.** The leader audits two spans of ten minutes at each step, and the empty parts around them. A long report reads a sink's first day from shorter digests, and up to 11 minutes one by one. Neither was timed.

**What is left.** If nothing in the sink shows a loss until after its digest was made, long reports miss it until the leader's round comes by, which takes one span at each step.
