# A recording's refused first packets left no gap

**Found by** an independent tester of the clients and connectors.

**How it showed.** A rotation's next files were replayed into a cluster that had finished the earlier ones. 1,270 packets were refused, and 77
connections were whole without their first packets.

**Cause.** The shards end on a batch's boundary, and a reopened tap is declared from there. Time before that marks nothing, and the agent does not
even send it.

**Fix.** A recording's agent declares a gap where a shard goes on, if that shard has refused its packets from before.

Turned down: a gap at every reopening would mark a sound replay that begins a minute later.

**Still open.** The packets are still refused. The agent says so and fails, and they are in its spool. Give all files of a rotation to one agent.
Three ways to count them were rejected on paper, and none was built:

| | Why not |
|---|---|
| Open the last step again | Answers are by step, and that step's has been committed. A shard's position would have to go back, on which failover and every ack rely. |
| Leave the last step open | The first agent would have no answer for it, and the run no end, until a file comes that may never come. |
| Stamp them with the next step's start | Their times would be false, and the same file would no longer make the same batches, on which resuming relies. |

**Cost.** None for a recording of which nothing is refused.

**Tests.** `a_recording_that_began_before_the_shards_position_has_a_gap_there` failed before the fix.
`agents::a_recording_that_follows_on_from_a_finished_one_…` in `crates/cli` is expected to fail.
