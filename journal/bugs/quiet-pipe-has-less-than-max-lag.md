# A quiet pipe's agent was given up on before `max-lag` was over

**Found by** an independent tester of the fixes.

**How it showed.** The agent of a sparse pipe was paused for 22.5 to 23.5 s, with a `max-lag` of 24 s. The cluster gave up on it, and the packets of the pause
were refused and went to the spool.

**Cause.** A quiet pipe's watermark trails by the 2 s for which its tool may buffer a frame, and stands for 1 s more after a pause. The nodes counted both as lag.
By reading, they did the same with the 2.5 s for which a network card's batches wait for its drop counters.

**Fix.** Each heartbeat says by how much its source may trail, and nodes allow for up to 3 s of that. A tap that stays silent is given up on `max-lag` after it stopped, as before.
The tester's pauses of 22.5, 23 and 23.5 s now lose no packet. 0.4.0 lost the connection in both that we ran.

**The wrong guess** was that any allowance would delay all records after a tap's failure. It need not lengthen the wait for a silent tap.

**The fix caused a bug**, which the reproduction of [L9](l9-narrow-link.md) showed. A busy pipe on a narrow link was given up on only once the cluster trailed by 25 s, not 17,
since part of its backlog is excused anyway. A busy pipe now asks for no allowance (`only_a_pipe_that_is_not_busy_…`), and four runs were as with 0.4.0.

**Still open.** A tester of that change found that a busy pipe which has been silent for a few seconds trails like a quiet one, but has no allowance. A pause of 23 s
then had about 3,900 packets refused, as in 0.4.0; one of 22 s had none. Going by the latest frame's age would help after 6 s of silence, but after 4 s the
first fix refused them too. It was not tried. `a_busy_pipe_that_has_just_fallen_silent_…` is expected to fail.

**Cost.** A number more in each heartbeat. A quiet pipe or a card that is heard, and keeps falling behind, is given up on up to 3 s later. A node that has restarted and has not heard the tap
does not know its delay. The pause is still [a gap](drops-behind-a-backlog.md). No real network card was tried.

**Tests.** `a_tap_whose_source_makes_it_trail_is_waited_for_…` in `crates/cluster` failed on the old code. `pipe_pace::tests::a_quiet_pipes_agent_can_stall_…` in `crates/agent` checks that a pipe asks for enough.
Its earlier form could pass only if a pipe's frames were waited for half as long.
