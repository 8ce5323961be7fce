# A live pipe that was held up gave whole wrong records

This describes 0.6.0. [One rule](../fresh-frames.md) has replaced its fix and its tests.

Found by an independent tester of the clients and connectors.

## How it showed
With two connections a second, `tcpdump` was paused for 23 s. Three records were whole and `one_way`, and 39 after a pause of 40 s.
Pausing the agent did the same in three of seven runs.

## Cause
Any 20 ms without a frame moved the watermark to 2 s before the present. After the agent's own pause that raced with the thread that reads
the pipe. Late frames made a gap, which marks every open record, but not those that had closed meanwhile.

## Fix
`PipePace` decides how far a silent pipe has come.

| | the watermark |
|---|---|
| the agent has just woken | stands for 1 s, in which its reader finds what waits |
| a frame arrived in the last 2 s | stays at that frame's stamp, since a backlog comes in pieces |
| frames came for 30 s with no pause over 5 s | waits, once the last frame's batch has left and the silence is twice the longest pause. The tap is then late like any other. |
| either wait has reached `max-lag` | goes on, with a gap until the next frame |

A busy tap is left to the [rule for dark mirrors](../dark-mirrors.md), which knows sooner.

A first form waited at the last frame itself. When the link had really fallen silent, that frame's batch left after the cluster had given the tap up, and
12 packets were refused. The tester's control showed it.

Dating the gap back when the late frames come cannot work, because the wrong records have been exported by then. Waiting for every silent
pipe would make all records partial beside a quiet one.

A frame that comes over 2 s late makes a gap from the watermark to the present: see [drops behind a backlog](drops-behind-a-backlog.md).

## Cost
A regular pipe whose link really falls silent, without even a control frame, looks the same as one that is held up. It is late, and then
`missing` until its next frame. After such a pause it takes ten times as long to count as regular again, up to 10 minutes, so that traffic
in bursts is mostly spared. In the tester's control, whose traffic just stops after 50 s, 32 of 100 records are whole, against 64 before.
With pauses of 10, 23 and 40 s none is whole and wrong, and every packet is counted.

## What cannot be known
Whether a pipe that has had longer pauses is quiet or held up. If its tool stalls for over `idle-timeout`, records can still close whole without its frames.

A link that falls quiet and a tool that is stopped both give no byte, for as long as the records can wait. `a_pipe_with_rare_frames_or_bursts_is_quiet` and
`a_sparse_or_young_pipe_that_stalls_…` feed the very same frames and silence, and demand opposite answers. So no rule passes both. To side with the second would make every
record in the cluster partial whenever one pipe's link rests for 18 s. Other thresholds only move the line. Looking at the writer's process would miss `ssh`, and a tool that hangs without being stopped.

We tried it: every pipe that had given a frame counted as regular. The open test then passed. But a sound pipe with a frame every 7 s, under a `max-lag` of 4 s, had a gap in
4 of 4 records, against none before. So would any link that rests for longer than `max-lag`. Three tests of quiet pipes failed too, and the change was dropped.

## Tests
`pipe_pace::tests` in `crates/agent`. Among them `a_sparse_or_young_pipe_that_stalls_…` is expected to fail.
