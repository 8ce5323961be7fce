# A recording's refused first packets left no gap

**Found by** an independent tester of the clients and connectors.

**How it showed.** A rotation's next files were replayed into a cluster that had finished the earlier ones. 1,270 packets were refused, and 77
connections were whole without their first packets.

**Cause.** The shards end on a batch's boundary, and a reopened tap is declared from there. Time before that marks nothing, and the agent does not
even send it.

**Fix.** A recording's agent declares a gap where a shard goes on, if that shard has refused its packets from before.

Turned down: a gap at every reopening would mark a sound replay that begins a minute later.

**No bug.** The packets are still refused, as all traffic is that is older than the cluster's time. The agent says so and fails, and they are in its spool. Give all files of a rotation to one agent.

**The attempt** opened the last step again: a new feed set every shard's position back by a step, and had it loaded anew. At first nothing changed, since the agent was
answered from the old position before the shards were reloaded. With those answers withheld, all 10,980 packets of two files were counted and no record was partial, with one tap and with two.

But a folder that was fed again after it had grown had that step counted twice: 11,100 packets in the records. A shard knows only which steps it has had. To tell the two cases apart,
the cluster state would have to keep each tap's last end through a new run, and each agent give its first packet's time. That is a new stored format. Answers from the old position
could also still reach an agent, which never lets a position go back. Counting twice is worse than a refusal, so it was undone.

Two more ways were rejected on paper:

| | Why not |
|---|---|
| Leave the last step open | The first agent would have no answer for it, and the run no end, until a file comes that may never come. |
| Stamp them with the next step's start | Their times would be false, and the same file would no longer make the same batches, on which resuming relies. |

The agent now goes by where the tap is declared: see [abandoned-shard-blames-a-recording.md](abandoned-shard-blames-a-recording.md).

**Cost.** None for a recording of which nothing is refused.

**Tests.** `a_recording_that_began_before_its_tap_was_declared_has_a_gap_there` failed before the fix.
`agents::a_recording_that_follows_on_within_a_finished_batch_…` in `crates/cli` checks that exactly those packets are unacknowledged, spooled and a gap.
