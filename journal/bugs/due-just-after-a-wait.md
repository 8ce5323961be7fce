# Records that came due just after a wait waited for a slow node's next step

**Found by** a model that ran new seeds of the simulator.

**How it showed.** In seed 6,100,182 a tap stalls for 23.6 s, and a node's processor turns very slow just after it is back. A record was 0.08 s late.

**Cause.** A shard that is catching up spares the connections that had a packet in the last second that it analysed, since its next step will show whether they go on. It counted as catching up from the moment when the tap was back,
although it had not moved. Its next step then took over 4 s.

**Fix.** A shard exports all that is due until it has taken its first step after the wait.

**Cost.** If a wait ends just before its last second is due, busy connections are cut in two a little more often.

**Tests.** That seed, and `busy_connections_stay_due_after_a_wait_until_the_shard_has_taken_a_step`.
