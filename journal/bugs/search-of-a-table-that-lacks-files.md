# A search of ClickHouse cannot tell that files were never shipped

**Found by** an outside check by a model that wrote none of the code, among the manual's stated limits.

**How it showed.** With one of two shares never run, `records` and the console give about half of the records, and name no problem.

**Cause.** Only the cursor in the sink knows what was delivered.

**Fixed for the console** (`crates/output/src/unshipped.rs`), which has the sink. It compares the range's files with the receipts of that table's shippers, newest first, and names the first that lacks one.
A shipper notes its target in its cursor for this. A console that reaches the table by another address than its shippers finds no cursor, and checks nothing.

**Cost.** Up to 2 s of listing beside each search. What it cannot check in that time, it calls unknown.

**Fixed for `records`** (`crates/output/src/shipper/backlog.rs`), which is given only the table. Each share compares the sink's files with the receipts of all shares, and states the outcome in a second table,
in the form of [the leader's statement](../stated-progress.md). The same logic judges both. A row for each share was turned down: it needs a way to retire one, and an old "finished" would stand for good.

**Its cost.** Every 5 s, a few listings and five small queries for each share. A first run with `--once` lists the sink twice.

**Tests.** `the_console_names_an_unshipped_file_…` fails with 0.7.0. `records_fails_on_a_table_that_lacks_a_share` was an expected failure.
Also `a_running_share_tells_of_the_files_that_another_leaves` and `a_table_is_no_more_whole_than_its_sink`.
