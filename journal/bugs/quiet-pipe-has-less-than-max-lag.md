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
since part of its backlog is excused anyway. A busy pipe then asked for no allowance, and four runs were as with 0.4.0.

**That left a busy pipe which has been silent for a few seconds**, as a tester of that change found. It trails like a quiet one, and a pause of 23 s had about 3,900 packets refused.
A busy pipe now asks for its latest frame's age, which is nothing while frames flow. After 6 s of silence, 0.5.0 refused packets in two of five runs and the fix in none of five.
`a_busy_pipe_that_has_just_fallen_silent_…` was an expected failure.

**Still open.** In the first 5 s of its silence a busy pipe holds its watermark, until it knows whether it is [dark](../dark-mirrors.md). A pause that begins then has that much less of `max-lag`:
after 3 and 4 s of silence, one of 23 s still had packets refused. The cluster has been waiting since the hold began, and `max-lag` is set to end a wait just before busy connections look silent.
A longer wait would split those, and not holding the watermark would leave records whole that a dark mirror has cut short.
`a_tap_that_is_paused_while_it_judges_a_silence_…` in `crates/cluster` is expected to fail.

A tester of the fixes found the same on a quiet pipe. A frame takes its watermark to the present, where it stands for up to 4 s. A pause of 21.8 s that began then had all its packets refused.
To a node both are a watermark that has stood while heartbeats came. Dating the stop from the last heartbeat would end this for the quiet pipe, and lengthen those waits by up to 3 s. It was not tried.

**Cost.** A number more in each heartbeat. A quiet pipe or a card that is heard, and keeps falling behind, is given up on up to 3 s later. A node that has restarted and has not heard the tap
does not know its delay. The pause is still [a gap](drops-behind-a-backlog.md). No real network card was tried.

**Tests.** `a_tap_whose_source_makes_it_trail_is_waited_for_…` in `crates/cluster` failed on the old code. `pipe_pace::tests::a_quiet_pipes_agent_can_stall_…` in `crates/agent` checks that what a pipe asks for covers every round until its watermark moves again, and was seen to fail with 0 and 1.9 s.
Its first form allowed for nothing, and could pass only if a pipe's frames were waited for half as long. Its second added the 3 s itself, so it passed whatever the pipe asked for.
`a_pipes_heartbeats_ask_for_its_delay_…` and `a_cards_heartbeats_ask_…` were seen to fail if a pipe, a card or the heartbeat says 0, or if a busy pipe asks too.
No test opens a real card, so none checks that the capture passes its delay to the feed.
