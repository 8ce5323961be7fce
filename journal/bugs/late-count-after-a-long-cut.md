# `status` counted too few late records after a long site cut

**Found by** a model, in the [runs with 21 nodes](../21-nodes-on-one-machine.md).

**How it showed.** After a cut of 60 s, the sink's times made 245,903 records late, and `status` 89,676. The rest had their last packets after the last watermark that was heard from the site.

**Cause.** A silent tap's batches counted as finished on time only until it was given up on. Their deadlines then began afresh, 24 s later, although the tap had gone on capturing. So those records were not exported early either.

**Fix.** If a tap's link has ended, and not by its agent, giving it up moves no deadline. A stalled agent's link stays open, so its deadlines still run from the give-up.
A tap that has lost power looks like one that is cut off, so there `status` errs towards late.
A node that started in the cut had seen no link end, and still counted from the give-up: 567 of at least 657 in the simulator. Now each node reports whether it knows that the agent has stalled or ended.
If none does, the give-up says so in the cluster state, and a node that has never heard the tap goes by that. So after a restart of all nodes in a stall, `status` errs towards late.
The next run with late records had 79,319 by the sink and 79,344 by `status`. In three later ones `status` had 7 to 38% fewer.

**The cause of that is the judge,** which dates a file by the first listing that shows it. On a crowded machine new files showed up to 3.4 s apart, and `status` had 922,804 late records
against the judge's 1,110,145. With a limit of 31 s the judge had 995,583, and with 31.5 s, 900,549. On a nearly idle machine `status` had 182, and the judge 181.
So the judge now also notes the last listing that lacked each file, which bounds the count from below, and fails a run if `status` has fewer. In [the runs since](../21-nodes-on-one-machine.md#on-eight-cores), its count lay between the two bounds.

**Test.** `giving_up_on_a_tap_that_is_cut_off_moves_no_deadline`, which counted 265 of at least 657. The simulator had told nodes that the agent closed every link, even one that timed out.
`nor_does_it_for_a_node_that_has_started_in_the_cut` fails without the second fix, and `a_node_that_has_started_in_a_stall_counts_from_the_give_up` is the sound case.
