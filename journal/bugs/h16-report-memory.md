# H16: a report's memory grew with its range

**Seen.** With 140 taps, `report loss --by total` took 192 MiB for one day and 2,273 MiB for 14.

**Cause.** Merging the minutes kept every health sample, which only `report taps` uses.

**Fix.** That report folds each minute's samples into a few numbers for each tap, and no report keeps them.

**Cost.** None.

**Test.** `crates/report/tests/memory.rs`.
