# A dead mount, a broken link or a few bad objects held up all shipping

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** After a dead mount had covered the sink for 15 s, the shipper never shipped again, and logged and counted nothing. One dangling link kept 2,845 of 2,845 records of other days back.
Twelve old objects for which S3 answered 500 delayed a new file by 91 s.

**Cause.** No request to a directory had a time limit. A round listed all its folders, and then delivered all their files, before the next began.

**Fix** (`crates/output/src/shipper/`). There are no such rounds now. Sweeps, listings, reads, sends and receipts run side by side, and `agenda.rs`, which does no I/O, says what comes next. The newest folders' files go first and
retries last. A read of over 4 s frees its worker. A folder that cannot be listed is put off like a file. Requests to a directory are given up, with ever more time, and one to anything counts as a failure for each minute that it waits,
so that the alert fires. A follower begins afresh when its sink's path leads to another directory.

**Cost.** From a store whose every read takes over 4 s, a shipper may hold about 32 more files than it has workers. Each request that never returns keeps a thread, and at 384 the shipper exits.
A listing of a day or an hour that fails slowly still holds up its own sweep, for up to 30 s a lap.

**Tests.** Both in `crates/cli/tests/cluster/shipping/sink_faults.rs` fail with 0.7.0. `a_new_file_is_read_within_seconds_…` in `agenda.rs` tests the order on simulated time.
