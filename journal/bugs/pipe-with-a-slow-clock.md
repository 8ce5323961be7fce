# A live pipe whose clock was a little behind gave whole wrong records

This describes 0.6.0. [One rule](../fresh-frames.md) has replaced its fix and its tests.

**Found by** an independent tester of the clients and connectors.

**How it showed.** A remote probe's clock was 1.5 s behind. 614 of 1,602 records were whole and wrong, with 1,259 retransmissions for 777.

**Cause.** Frames up to 2 s and `max-skew` old passed as buffered. The tracker took their copies at other taps for retransmissions.

**Fix.** A tool that buffers hands over all that it holds, so no frame is older than the delivery before it. `PipeClock` counts deliveries that break this by over `max-skew`.
Three of them over 5 s are a gap, if no frame among them was fresher than `max-skew` and 0.2 s. The next fresh frame ends it. The agent logs both.

**Not chosen.** The frames' age alone would condemn a true clock: a ping a second, flushed once a second, can be 0.7 s old every time.

**Cost.** A pipe that delays every frame by over 0.45 s looks the same, and is a gap too. Raise `max-skew` for it.
So can be a light link whose tool does not flush, and always keeps half a second of frames back. A tester of the fix saw that with `tcpdump` without `-U`
at 55 frames a second, and never with `-U`, `dumpcap` or `tshark`. `a_true_clock_is_trusted_behind_a_tool_that_does_not_flush` is expected to fail.
With an `idle-timeout` under about 8 s, records can close before the gap begins.

**Still open.** If frames are further apart than the clock's error less `max-skew`, the pipe is byte for byte that of such a ping.

**Why the tool that does not flush stays open too.** Take a frame every 28 ms, a block of them each second, and a buffer of 36. With a true clock and with one that is 0.5 s slow,
the same frames come at the same times for 25 s, which is longer than records wait. `a_true_and_a_slow_clock_can_give_…` checks that. One case asks for a gap and the other for none,
and a needless mark is the lesser harm. Such a tool shows itself by ending its deliveries within a frame, but trusting it for that would hide every slow clock behind one.

**Tests.** `pipe_clock::tests` in `crates/agent`. They test new logic, so the tester's script is what failed on the old code. `a_slow_clock_behind_a_sparse_pipe_…` is expected to fail.
With the fix, all of its records are partial at 0.6 and 1.5 s behind, and all are whole and right with a true clock.
`a_pipe_is_a_gap_while_its_clock_is_behind_…` was seen to fail if the feed gives `PipeClock` no frames, and if it makes no gap of the answer.
