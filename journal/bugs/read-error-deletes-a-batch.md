# One passing error deleted a waiting batch

**Found by** a model that read the code, and wrote none of it.

**How it showed.** By reading. One `EIO` or `EMFILE` made the batch a gap, and its only file was then deleted. A failed listing passed for an empty folder. A late gap's mark was tried once, so `packets` could call a lossy time whole. Only an agent's first failed deletion was logged.

**Cause.** The buffer knew two outcomes of a job, and the driver turned every error into one of them.

**Fix.** [Two lanes](../two-lanes-to-the-disk.md): each outcome has a name, and what has failed is tried again. A mark stays with the buffer until a write has stored it, and searches heed it meanwhile.

**Test.** `an_error_that_passes_costs_nothing_…`, `a_file_that_cannot_be_read_for_long_…`, `a_damaged_file_stays_for_the_operator` and `a_late_gap_is_marked_…` in `crates/agent`.

**Cost.** A file that is unreadable for good holds its tap up for as long as 20 s. Damaged files stay until the operator removes them.

## The fix got sound packets refused

**Found by** a tester, a model that wrote none of the code, before any release had it.

**How it showed.** After an outage of 70 s, two of 34 files gave `EIO` for good. The tap was given up, and 15,222 sound packets were refused. With a `max-lag` of 12 s, one file got 34,899 refused.

**Cause.** Each bad file was tried for a fresh 20 s, whatever `max-lag` was, and however much of it the tap had used.

**Fix.** The tap knows both. It waits for another try only while the lag that it reports stays under three quarters of `max-lag` less two batches: 15 s by default. Beyond that, a quick read is tried once more at once.
Each file that is given up halves that allowance, until the backlog is sent. The first fix lacked this: sound files earned the lag back, and with six bad ones the cluster gained no ground for 44 s.
After 120 s of that, it could take itself for overloaded and pause shards.

**Test.** `files_that_stay_unreadable_never_put_the_tap_max_lag_behind` and `many_unreadable_files_delay_little_…` in `crates/agent`.

**Cost.** By default an error must pass within 15 s, and sooner if the tap is behind already, or the backlog has had bad files. Otherwise its file is a gap, and spooled.
