# A clock that moved while the nodes were down left wrong round trips

**Found by** a tester, a model that wrote none of the code.

**How it showed.** 63 of 161 unmarked records had `rtt_min_us` down to 51 ms for 151. A steadily late tap did it too.

**Cause.** A move counted only from the agent's present on, and reached back 16 s from there. And a backlog is worked off before the leader has seen its evidence.

**Fix.** A move counts as soon as a shard hears of it, and reaches back from the shards' position. Each node also doubts a clock by its own evidence, with no message.

**Test.** `steered::a_wrong_clock_…` in `crates/conntrack`, and `a_move_reaches_as_far_back_…` in `crates/protocol`.

**Cost.** Which round trips are null around a clock's move now depends on when the shard heard of it.
