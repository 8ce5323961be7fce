# A node's window was taken for a tap's narrow link

**Found by** an independent tester of the fixes. It came with [R3's windows](r3-batch-beyond-the-budget.md), and was in no release.

**How it showed.** One node with `--memory 88MiB` had two busy and three light taps, 280 ms away on an unlimited link. Every batch was sealed on time.
After a minute a busy tap was given up on, and 7.8 M of its packets were refused.

**Cause.** [L9's fix](l9-narrow-link.md) charges a tap for credit that is used up by messages on their way. That was right while the step that a node waits for needed no credit.
A window is sent at once on each credit, so it is on its way for the whole round trip, however wide the link.

**Fix.** Within the step that the node waits for, a lack of credit is the cluster's doing, unless a message of that step or the one before was overdue (`tap_buffer/transit.rs`).
A message is overdue if a credit that comes over 600 ms after it, twice the longest round trip, does not confirm it. Later steps are judged as before.

| | Refused before | Now | Node's peak |
|---|--:|--:|--:|
| 88MiB, 280 ms | 7,763,795 | 0 | 50 MiB |
| 70MiB, 200 ms, `max-lag` 8s | 1,944,929 | 0 | 45 MiB |

L9's script passes in its three forms. In the two that we also ran on 0.3.0, the lag grows and ends alike.

**Rejected on paper.** Excusing every wait for a window would bring L9 back for any step that does not fit. Judging only the oldest message on its way would excuse
the start of each step, when a narrow link's queue is still short.

**What remains.**
- Those nodes still fall behind, and nearly all records of both runs were late. The first moved about 4.5 MB in a round trip, with windows of 8 MB in all. We did not trace why it is not a whole window.
  If that lasts, the taps' buffers fill. 0.3.0 kept up, but passed its budget by 9% and 17%, and evicted. These nodes have under a third of the guide's least memory.
- A narrow link that carries a window within 600 ms is excused, and its tap is not given up on. With batches of 2 s that takes a step of over three windows.
- A node that is so short of processor that it reads a message 600 ms late still charges the tap for part of that time.

**Why the first two stay.** A node cannot have more on its way than it has memory for, so it gets at most one window in each round trip. To keep up it must pass its budget, as 0.3.0 did.
That is too little memory for the traffic, which [the promises](../../docs/promises.md#when-records-are-late) exclude, and its late records are counted.

For the second, we considered judging a message by the link's own round trip, and not by 600 ms. But a link that takes 32 ms for each slice and a node that takes 32 ms to read it
send the same credits at the same times. One asks that the tap be given up on, and the other that it never be. A tighter limit would refuse healthy taps' packets whenever a small node is short of processor.
Only the kernel's figures for the connection might tell them apart, and those were not tried.

**Tests,** in `crates/protocol`: `a_distant_node_with_a_small_window_does_not_show_as_lag` and `a_narrow_link_shows_as_lag_though_its_steps_come_in_parts`.
A third, for the narrow link that is excused, was expected to fail.

**Since then** [turns](../turns.md) have replaced windows and these tests, and that link is blamed. So would a node be that only reads its sockets more slowly than the traffic comes, while its analysis keeps up.

## A long link with small turns

Each turn's round trip was the cluster's time. With 300 ms and turns of 16 slices, a tap showed 31 s of lag while its node was 47 s behind. The narrow link alone would make 42 s.
Credit got this case right. Its check was loosened when turns came; a review found that, and put it back as `a_long_and_narrow_link_shows_all_its_lag`.

**Fix.** A step that loses time by itself is charged its round trips too, up to as much again (`tap_buffer/backlog.rs`). That test passes unchanged.

**Rejected on paper.** Charging round trips whenever the tap owes a second is shorter. But one stall would then put a tap on a wide link behind for good, if its node is far and has little memory.
