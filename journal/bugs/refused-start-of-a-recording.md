# A recording's refused first packets left no gap

**Found by** an independent tester of the clients and connectors.

**How it showed.** A rotation's next files were replayed into a cluster that had finished the earlier ones. 1,270 packets were refused, and 77
connections were whole without their first packets.

**Cause.** The shards end on a batch's boundary, and a reopened tap is declared from there. Time before that marks nothing, and the agent does not
even send it.

**Fix.** A recording's agent declares a gap where a shard goes on, if that shard has refused its packets from before.

The packets are still refused: a step that has been analysed cannot be opened again. Turned down: a gap at every reopening would mark a sound replay
that begins a minute later.

**Cost.** None for a recording of which nothing is refused.

**Tests.** `a_recording_that_began_before_the_shards_position_has_a_gap_there` failed before the fix.
