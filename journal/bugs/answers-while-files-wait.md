# Answers passed for whole while files waited in the outbox

**Found by** an outside check, by a model that wrote none of the code.

**How it showed.** While the sink took no writes, 2,869 of 3,391 connections were in neither `connections` nor `records`, and a link's ranking fell to 0 of 600 customers, all with status 0.
After an outage, `/metrics` called a minute whole that had 14 of its 4,500 packets.

**Cause.** A node waited for the sink only if a match had resumed. And the leader's sample, which tells readers how far the cluster has come, was written past the outbox.

**Fix.** Both now rest on one piece of evidence, `Unpublished`: the files that were in the outbox at that moment have left it. A node answers once the sink has all that closed before its scan,
or says after 8 s that it has not. The leader holds each sample until the summaries that it vouches for are published. Putting the first unpublished minute into the sample was turned down: it
needs a new format, and a cluster that stops leaves the claim standing for good.
A tester, also a model, showed that with a `commit-interval` of 20 s half of the searches then blamed a sound sink. A search now brings the next commit forward to the default interval.

**Cost.** A search of open connections can wait for a commit and an upload, and takes 8 s in a sink outage. Samples are lost if the outbox trails by over five minutes, so `feed_gap_ms` is null there.

**Tests.** `an_answer_is_not_whole_while_a_closed_connection_waits_in_the_outbox`, `no_sample_overtakes_a_summary_that_waits_in_the_outbox`, `answers_are_whole_however_long_the_commit_interval_is`.

## `report` and `records`

They stayed silent while the outbox drained, and while only the nodes had lost the sink. They now go by [the leader's statement](../stated-progress.md).
Tests: `readers_fail_while_files_of_their_range_are_overdue`, `readers_say_that_the_cluster_no_longer_reaches_their_sink`, and the fault test's `readers-` scenarios.
