# `report taps` showed a correction that had been undone

**Found by** a tester, a model that wrote none of the code.

**How it showed.** Two clocks were 35 ms apart in the report, for a true 0.5.

**Cause.** A correction of zero was not written, so an earlier one stayed. Within a minute, whichever file was read last counted.

**Fix.** The leader also writes which clocks it found right, and the latest sample counts. Delays that contradict it place no clock.

**Test.** `a_correction_that_was_undone_…` in `crates/report`.

**Cost.** A few bytes for each tap in a sample. The format is the same.
