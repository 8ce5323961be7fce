# H16: a report's memory grew with its range

**Seen.** With 140 taps, `report loss --by total` took 192 MiB for one day and 2,273 MiB for 14.

**Cause.** Merging the minutes kept every health sample, which only `report taps` uses.

**Fix.** That report folds each minute's samples into a few numbers for each tap, and no report keeps them.

**Cost.** None.

**Test.** `crates/report/tests/memory.rs`.

**A second cause.** On starved cores the same script later took 473 MiB for 14 days, against 109 MiB for one. Tokio starts a thread for a read whenever none is idle, up to 512, and a
longer range gives it more chances. Memory followed their number: 103 MiB with 73 threads, and 156 MiB with 112. The threads of the run with 473 MiB were not counted.
`report` now reads on at most 32 (`reads_that_are_slow_to_end_start_no_more_threads`). The console has no such limit, since a hung sink must not use up the threads that its other views need.
