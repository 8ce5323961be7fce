# Drops after a clock step were marked at the wrong time

**Found by** an independent tester of the fixes. 0.3.0 has it too.

**How it showed.** A tap's clock stepped forward by 100 s, and its statistics later reported 150 drops. 81 records lacked frames and were whole.

**Cause.** The gaps that a file tells of were corrected by the tap's first offset alone, so they lay late by the step.

**Fix.** The steps that the reading will correct are found beforehand, and taken out of those gaps.

**Cost.** One more reading of a large capture that reports drops or has damaged compression, if it shares traffic with another.

**Test.** `gaps::drops_after_a_clock_step_…` in `crates/analyze`.
