# A node whose clock was behind exported nothing early in a stall

**Found by** an independent tester of the core.

**How it showed.** With the clock of a node without a vote 15 s behind, a tap's stall of 20 s made 210 records late, by up to 36 s.

**Cause.** Such a node hears only the taps' clocks. Alone or in a tie, its own won once it had caught up with the committed time, and capped every
record's age.

**Fix.** Records come due by the clock that deadlines are counted on, which runs on while the node is alone. In that clock's vote a tie goes to the
last result. Both of the tester's runs then had no late record.

**Cost.** None measured.

**Tests.** `deadlines_keep_the_taps_time_through_a_stall_though_the_nodes_own_clock_is_behind`.
