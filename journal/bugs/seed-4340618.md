# Seed 4340618: a give-up that the simulator called needless

**How it showed.** `NeedlessGiveUp`: a tap was given up on 4 s into a stall, with a `max-lag` of 20 s.

**Cause.** The checker was wrong. The tap had fallen 8 s behind and was being waited for when all nodes lost power for 10 s. It stalled 20 ms
after they were back, before any of them had had a heartbeat from it. So the nodes had last seen it move 20 s earlier, and a wait
[goes on through a restart](../../docs/protocol.md#waiting-for-a-tap) unless the tap is heard. The checker knew that rule only for a silence that
begins while no node runs.

**Fix.** It also applies it to a silence that begins within a second of the restart, if no heartbeat of the tap has arrived since. Asking only whether it had
opened a link was not enough: it had.

**Test.** The seed is in `seeds_that_found_bugs_pass`.
