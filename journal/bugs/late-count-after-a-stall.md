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

**Still open: a cut looks like a stall.** An independent review dated deadlines by the taps' own histories. The counts were exact for stalls, also with a sink outage or all nodes
down. But a tap that goes on capturing while it is cut from all nodes has its deadlines dated from when it is heard again:

| | late | counted | late, and counted, before this fix |
|---|--:|--:|---|
| a cut of 42 s, with a `max-lag` of 1 m | 1,156 | 0 | 1,156 and 702; 1,164 and 0 |
| a cut of 20 s and a sink outage | 3,055 | 1,701 | 2,994 and 1,958 |

0209a84 also counted too few, and this fix seems to make it worse: what used to err towards late for a stall was right for a cut. It is kept, since no count was right before.
The cure to try is the one for [W12](w12-late-count.md): taps tell when they sealed each batch. `a_deadline_runs_while_a_capturing_tap_is_cut_from_all_nodes` is expected to fail.

**Tests.** `a_wait_is_not_counted_against_what_is_committed_before_the_taps_first_heartbeat`, and the one after it.
