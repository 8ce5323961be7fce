# `status` counted a tap's stall against the records after it

**How it showed.** In the [check of the promises](../promise-check.md), a tap stalled for 40 s under a `max-lag` of 1 m. `status` then had 320 to 1,619
late records and a worst delay of 40 s. None was late, and the worst took 27 s.

**Cause.** A tap that comes back sends its slices at once, and a node can commit their records before its next review has noted the tap's progress.
A deadline whose start was not noted is worked back from the capture time, as after a restart. So the whole stall counted.

**Wrong guesses.** That a coarse bucket of deadlines lay across the stall's start, and that the paused agent sent a stale reading of its clock. Printing
each old deadline with its pass showed that it had none.

**A first fix failed.** It took the deadline to be new if no shard was ahead of what the node had heard. Its unit test passed, and the real case did not:
another node's commit can come before the next review too.

**Fix.** A deadline begins no earlier than one batch before the last review at which the node was listening, and no shard was ahead of the slowest tap.
A node that restarted during the stall takes that tap's place from its shards: without that, 360 were still counted. The real case now gives 0 late, and a worst
delay that equals the sink's, once without a restart and twice with one. 11,125 records that a long outage did make late are all counted. 900 new simulator seeds pass.

**Tests.** `a_wait_is_not_counted_against_what_is_committed_before_the_taps_first_heartbeat`, and the one after it.
