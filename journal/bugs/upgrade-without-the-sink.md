# `check-upgrade` let an only voter stop while its sink was away

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A cluster of one or two nodes had been without its sink for 17 s. The step was called safe, and the restarted voter waited for the sink.

**Cause.** The check waives `status`'s objection to fewer than three voters, and read nothing about the sink.

**Fix.** With one voter, files that wait too long for the sink are an obstacle. The tester's script passes. An outage that `status` did not show yet was still missed, as another tester, also a model, showed with one of 8 s.
So any file in the outbox is now an obstacle, and the check is repeated as for the others. On one live node, 49 of 50 looks found it empty. Looking at the sink itself would not do, since the check may run on another machine.

**Test.** `an_only_voter_may_not_stop_while_its_sink_is_away`, `nor_may_it_in_the_first_seconds_of_an_outage`.
