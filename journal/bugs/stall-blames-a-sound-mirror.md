# After a paid stall, a sound mirror had `missed_bytes`

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A tap was 18 s behind, and the link before it was dead until 3 s after that. `report taps` kept `missed_pct` 2.47 for it. 0.9.0 did not have this.

**Cause.** Late packets are only counted, so the tap's stream seems to have skipped them. That showed only once the retries were acknowledged, in a period that reports use.

**Fix.** A connection that has had late packets books no more `missed_bytes`, as in 0.9.0. Sparing only the late tap was not enough: the tap behind it kept 28,000 in the test.

**Test.** `a_mirror_has_not_missed_what_came_late_…` in `crates/report`, and `late_packets_blame_no_mirror`, which was an expected failure.

**Cost.** What a mirror really drops of such a connection later is not counted, so its `missed_pct` can be too low while they last. By reading, a gap in place of the stall can still show late in the same way.
