# A node that was away while the sink was moved published to the old one

**Found by** an independent tester of the operator's tools.

**How it showed.** One of five nodes was cut off or paused while the others were restarted with another sink. On its return it got shards again, and 15% of all records went to the old sink. Nothing said so.

**Cause.** A node asked the others whether they see its mark only once in each process.

**Fix.** A node that learns that it was fenced stops publishing, leaves a new mark, and asks again. If the others twice fail to see it, it exits, as at a start.

**Failed attempt.** Asking about the same mark again. It passed a test with an empty new sink, but a copy of the sink has that mark too.

**Not chosen.** Asking at intervals, or whenever another node starts: a right node would exit if the wrong one were the only one to answer.

**Still open.** A node that returns before the restarted ones have fenced it, within about `failure-timeout` of their start, is not asked again. It answers their question as one that publishes, so they exit if it does so in time. And until it learns of the fencing, it can put a file that it holds in the old sink; that is lost only if the other holder has not published it. So the manual says to end every old process.
`a_node_that_returns_before_it_is_fenced_…` and `a_node_that_has_not_heard_of_its_fencing_…` in `crates/cli` are expected to fail. The first needs the sink's identity in the cluster's state, or a question at each start of another node. The second needs an answer before each write.

**Cost.** After a fencing, a node publishes nothing and shows `node_sink_up` 0 for one write and one read of its mark, or for as long as no other node can read the sink.
A tester of the fix measured that with a store that takes 3 s a request, which is beyond the deadline's budget: 145 to 1,128 of 6,707 records were late after one
fencing, and none before the fix. The first question was given 2 s and then repeated. Its limit now follows the mark's write
(`the_first_question_about_a_mark_allows_for_a_slow_sink`), and 43 to 84 are late, by under 2 s, in three runs. At 2.2 s a request none was.

**Test.** `a_node_that_was_away_while_the_sink_was_moved_exits_when_it_returns` in `crates/cli` fails without a new mark.
