# Paused shards never returned beside a late tap

**Found by** an independent tester, a model that wrote none of the code.

**How it showed.** One tap was 5 s late. Six minutes after an overload had ended, all 11 paused shards of 24 still refused every tap's packets.

**Cause.** The leader judges no load while one tap accounts for half of the backlog, or for 4 s. A late tap's lag counted as such, although the backlog is measured from what that tap has captured.

**Fix.** Only what a tap has captured and not delivered counts.

**Test.** `paused_shards_return_although_a_tap_is_steadily_late`.
