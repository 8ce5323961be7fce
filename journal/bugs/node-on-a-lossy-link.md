# A node on a lossy link got its shards back over and over, and was excused while they stood still

**Found by** an independent tester of the core.

**How it showed.** With 30% of one node's packets dropped, it was fenced about ten times in 100 s, and its shards stood still for up to 14 s between.
In 4 of 7 runs records were late (up to 32 s), or marked `tap_behind` against healthy taps.

**Cause.** Probation was 3 s however often a node failed, and without shards such a node shows few symptoms. Any tap that it reported as silent
restarted the clock of the rule for standing shards, though no other node missed that tap. The rule for missed taps wants an unbroken silence, and each heartbeat that got through ended it.

**Fix.** Probation is 3, 12 and then 30 s while a node loses its shards again within ten minutes (`controller/node_monitor.rs`). A new process starts afresh,
so an operator who has mended the node need not wait long. A silent tap excuses a shard only if most nodes miss it, or most have missed some tap within a minute,
as on a full network (`controller/tap_monitor.rs`).

**A first attempt** counted failures only on the leader. But such a link also changes the leader every few seconds, so now every voter counts.

**A second** went on to 48 and 120 s. The fault test's `series-follower` and `series-member` then failed, since a node that had been through five faults
was not taken back within 60 s.

**Result,** with that second one. Four runs of 100 s at once on four busy cores: no record late or partial, and worst delays of 21.2, 24.5, 25.7 and 26.9 s.

**Cost.** After repeated failures the other nodes carry a node's load for up to 30 s longer, and a drain that has only that node to go to waits as long.
It still takes the shards of a node that dies.

**Tests.** `probation_grows_while_failures_recur` and `a_silent_tap_excuses_a_shard_that_stands_still_unless_only_its_node_misses_taps`. The second replaces
an assertion that one node's word for a silent tap excuses it.

**In the fault test.** `half-lossy-leader` and `half-lossy-follower` drop 30% of a node's packets each way for 35 s. In 18 runs on three builds no record was late, and the worst delay was 27.3 s.
So a tester's one late run of 13 has not been reproduced, nor explained. A lossy follower still makes sound leaders hand over every 7 s or so, and each starts the timers for cut-off nodes afresh.

The runs showed another fault: a lossy *leader* fenced sound nodes, in one run of two. It did so before a voter's report could say that the node was still heard, so it now waits for one.
Then it did so in one run of four, probably because the voter had to hear the leader too. That is no longer asked. In one of the five runs since, the request to take over itself took over a second,
and the leader went on to propose a fencing. That made no record late, but it failed the scenario.

**Its cause** was that a leader which had asked another to take over still counted as leading until its lease ran out, 1.6 s later, while the controller held back for only 1 s.
Its proposal would even have been passed on to the next leader. And entries that trickled through put off the election that follows a lost request.

**Fix.** It now counts as no leader from the moment that it steps down, and falls silent a round trip later, as one on a narrow link already did (`consensus/src/resign.rs`).
`a_leader_whose_request_to_take_over_is_lost_stops_leading_at_once` failed before. A longer wait in the controller would only have made the race rarer, and would delay fencing where no voter can take over.

**Result.** Of eight runs of `half-lossy-leader` at a load average of 260, six failed because their taps started late, before the fault. The next twelve all passed, with worst delays of 23.2 to 29.2 s
and up to 10.7 s without answers. So a lossy leader can still come near the deadline.
