# `init` put three of five voters in one of three sites

**Found by** an independent tester of the operator's tools.

**How it showed.** With sites of 5, 1 and 1 nodes, the large site's loss stopped the cluster for good. Of 69,006 acknowledged packets, 2,106 reached
the sink.

**Cause.** From seven nodes on, `init` took five voters, one from each site in turn. The small sites had no second node to give.

**Fix.** It takes three in that case. A cluster that is already so, or was made so by hand, gets a `VOTES` line from `check` and `status`. The
tester's run then had all 132,324 packets in the sink.

**Turned down.** Refusing such a change of votes: moving a vote passes through it.

**Cost.** Such a cluster outlasts one failed voter, not two.

**Tests.** `with_three_sites_or_more_the_chosen_voters_outlast_the_loss_of_any`, over all sizes of up to four sites.
