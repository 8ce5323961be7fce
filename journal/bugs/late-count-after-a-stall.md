# `status` could not tell a stalled tap from one that was cut off

**Who found it.** The [check of the promises](../promise-check.md) found the stall, and an independent review of that fix the cut.

**How it showed.** With a `max-lag` of 1 m, a tap stalled for 40 s. `status` had 320 to 1,619 late records, and none was late. Release 0.3.0 cured that,
and then counted 0 of 1,156 when the tap went on capturing through a cut of 42 s. It also counted [too many after a restart](w12-late-count.md) if a tap's lag had varied.

**Cause.** A node guessed when a tap's watermark had passed a packet, from when it heard of that. A stall and a cut sound the same.

**Failed attempts.** Each refined the guess. One took a deadline to be new if no shard was ahead of what the node had heard: its unit test passed, and the real case did not.
0.3.0's dated it from the last review at which no shard was ahead, which is right for every stall and wrong for every cut. Wrong guesses on the way were a coarse bucket of deadlines
across the stall's start, and a stale reading of the paused agent's clock.

**Which deadline is true.** The watermark of a tap that is cut off could be said to pass when it is heard. But then a cluster that is deaf for an hour has no late record,
while one that is down for an hour has many. So it passes when the tap seals the batch, which is also what the tap's `--history` shows. Two things put that off or replace it, as before:
a backlog on a narrow link, since the watermark itself then trails, and giving the tap up.

**Fix.** A live tap remembers when it sealed its batches, and each heartbeat tells the ages of those that the link has not been told of (`protocol/src/seals.rs`). A node keeps them for each tap,
with the times of its give-ups (`lateness/lag/holds.rs`). A deadline begins when the last tap had passed or was given up on. Three rules of the guess are gone: 0.3.0's, the age
of the newest watermark, and the time before a cluster's first feed.

Three real nodes, 14 taps, a `max-lag` of 1 m unless it says otherwise, once each. "Late" is from the taps' histories and the sink's files.

| | 0.3.0: late, counted | Now: late, counted | Worst delay: true, counted |
|---|--:|--:|--:|
| A cut of 42 s | 1,156, 0 | 1,156, 1,156 | 41.4 s, 41.4 s |
| A cut of 20 s and a sink outage, default `max-lag` | 3,055, 1,701 | 3,107, 3,107 | 56.3 s, 56.1 s |
| A stall that turns into a cut | 1,371, 0 | 1,371, 1,371 | 35.4 s, 35.4 s |
| A stall, and all nodes down for 38 s | 3,161, 3,161 | 3,064, 3,064 | 61.7 s, 61.6 s |
| A stall, and a restart of all nodes in it | 0, 0 | 0, 0 | 28.9 s, 28.8 s |

**Mistakes in the fix, which tests caught.** A tap that is behind when its link fails is charged for the outage, so its watermark hid that time: a backlog now counts only for batches
that were sealed while the link was up. And the least lag, which a commit stores, was taken only from what the node had heard since its start (seed 30).
A node whose clock was wrong cut the batches back with the watermark, and so lost them (seed 3,000,125).

**Cost.** The heartbeat changed; nothing that is stored did. A tap and each node keep up to 256 entries of 32 bytes for that tap, and merge the most alike beyond that.
With a long `max-lag`, a cut of over 30 s now shows the late records that it always caused. So do agents that capture for long before their cluster first starts.

**What is still a guess,** since nobody is left who knows. A node that has restarted dates by the least lag what a dead agent had sealed and a give-up that it did not see, within the bound below.
It also leaves out an earlier backlog on a narrow link. These err towards late.

**A restart just after a give-up** counted 117 late records where there was none. A tap that stalled and one that was killed at the same moment left the same stored state, yet their first
give-ups were 21 s apart. So a shard's delta now also has the open batch whose deadline began latest after it, and that start, if a wait held it up. No later packet's deadline is guessed to
have begun sooner. Only such deltas have the new envelope 3, for some 18 s after a wait; the others are as in 0.5.0, which cannot read the new one.
The test is `a_restart_of_all_nodes_just_after_a_give_up_moves_no_deadline`, which passes with only its mark removed.

The same cured a count of 802 late records, where none was, in the `hostile` run of [the check of 0.5.0](../promise-check-of-0.5.0.md). A tap stalled twice, and two nodes restarted in the second stall.
They could not hear when the batches of the first had been sealed, and dated them by the least lag. With only those faults, on three real nodes and once each, 0.5.0 counted 293 and the fix none.
The test is `nodes_that_restart_in_a_second_stall_know_the_deadlines_of_the_first`, which fails without the stored batch.

**Two waits.** At first only the batch with the longest wait was kept, so after a restart the lesser of two waits within an idle timeout erred towards late.
Envelope 4 lists every held batch, which removes the choice. The test is `a_restart_after_two_waits_moves_the_deadline_of_neither`.

**Tests.** In `lateness/lag/tests.rs`, `a_deadline_runs_while_a_capturing_tap_is_cut_from_all_nodes` and those around it. In the simulator, `a_deadline_runs_while_a_capturing_tap_is_cut_off`
and `a_restart_of_all_nodes_in_or_after_a_stall_moves_no_deadline`. Random seeds now hold the count to the batch's end through cuts too. They date nothing before the last of the first agents has started, since no watermark passes before that (seed 5,000,014).
That start has an allowance of one heartbeat, in place of the usual three.
