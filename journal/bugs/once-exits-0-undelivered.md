# `ship --once` exited with 0 without having delivered

**Found by** an outside check by a model that wrote none of the code.

| How it showed | Cause | Fix |
|---|---|---|
| After a second `analyze` into one sink, the table lacked 3,298 of 3,298 records | Receipts hold names, and `analyze` gave the same in each run | Its names have a digest of their records |
| The pipe's reader died after 100 of 5,515 records | All commands took a broken pipe for `head` having seen enough | For `ship` it is an error |
| The sink was unmounted, after 352 of 5,335 records | A file that could not be found counted as removed, and a removed one as done | A file that was listed and not delivered fails the run |

A random name for each run would have done too, but then analysing the same captures again would always double their rows. Clearing the receipts would not have reached a running shipper, nor the table's own check, which also goes by name.

**Cost.** `analyze` hashes what it writes once more, which was not measured.

**Tests.** `a_second_analysis_…`, `a_file_that_its_reader_did_not_take_…` and `a_single_pass_fails_if_a_file_vanishes_…` in `crates/cli/tests/cluster/shipping/lines.rs` fail with 0.7.0.
