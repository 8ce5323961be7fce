# A quiet pipe's agent was given up on before `max-lag` was over

This describes 0.6.0. [One rule](../fresh-frames.md) has replaced its fix and its tests.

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

**And a quiet pipe that had just had a frame**, as another tester of the fixes found. The frame took its watermark to the present, where it stood for up to 4 s. A pause of 21.8 s that began then had all its packets refused.
The agent of a pipe that is not busy now holds each batch until 2 s after its end, so the watermark trails evenly. Pauses of 21.8 and 22.7 s refuse none of 45 packets, and 0.5.0 refused all.
Records come up to 2 s later for it, and an agent that is killed takes up to 2 s more of its capture with it, which is a gap.

**No bug**, since the watermark is `max-lag` behind by then. In the first 5 s of its silence a busy pipe holds its watermark, until it knows whether it is [dark](../dark-mirrors.md). A pause that begins then has that much less of `max-lag`.
`live::a_tap_that_is_paused_while_it_judges_a_silence_…` in `crates/cli` checks that its packets are then refused, spooled and a gap.

**The attempt** had nodes excuse up to 3 s for which a watermark stood while heartbeats came. It was run on three nodes, with a pause that began 3.85 s into the silence, beside a tap with 20 busy connections:

| | Pause | Refused | Records of those 20 |
|---|---|---|---|
| 0.5.0 | 23 s | 42 | 20 |
| the attempt | 23 s | 0 | 40 |
| 0.5.0 | 26 s | 45 | 20 |
| the attempt | 26 s | 42 | 40 |

Deadlines run from when the hold began, and `max-lag` is set to end a wait just before busy connections are due. So the attempt saved one tap's packets from the spool, and cut every open connection
of the other in two, [against a promise](../../docs/promises.md#while-a-tap-is-behind). It was undone.

Not holding the watermark would leave records whole that a dark mirror has cut short. What is left is to have every busy pipe trail by 5 s all the time. That would delay all records by as much,
and ask for the allowance that made L9 worse. It was not built.

**Cost.** A number more in each heartbeat. A quiet pipe or a card that is heard, and keeps falling behind, is given up on up to 3 s later. A node that has restarted and has not heard the tap
does not know its delay. The pause is still [a gap](drops-behind-a-backlog.md). No real network card was tried.

**Tests.** `a_tap_whose_source_makes_it_trail_is_waited_for_…` in `crates/cluster` failed on the old code. `pipe_pace::tests::a_quiet_pipes_agent_can_stall_…` in `crates/agent` checks that what a pipe asks for covers every round until its watermark moves again, and was seen to fail with 0 and 1.9 s.
Its first form allowed for nothing, and could pass only if a pipe's frames were waited for half as long. Its second added the 3 s itself, so it passed whatever the pipe asked for.
`a_pipes_heartbeats_ask_for_its_delay_…` and `a_cards_heartbeats_ask_…` were seen to fail if a pipe, a card or the heartbeat says 0, or if a busy pipe asks too.
`a_quiet_pipes_watermark_stands_…` failed on the old code.
No test opens a real card, so none checks that the capture passes its delay to the feed.
