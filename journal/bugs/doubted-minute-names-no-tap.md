# The minute before a stall is doubted, and names no tap

**Found by.** A tester, a model that wrote none of the code. It came with the doubts for owed time, and was never released.

**How it showed.** A tap was cut off from second 6 of a minute, and given up. The minute before had bounds of 40 to 100% for an asymmetry of 50, empty `missing_taps`, and a note on a capture file's ends.

**Cause,** by reading. The tap has doubts in that minute, but no seconds behind. So `Absence::lacking_seconds` is 0, and `report/src/missing.rs` does not name it.

**Open.** No cure was tried, and it has no test yet.
