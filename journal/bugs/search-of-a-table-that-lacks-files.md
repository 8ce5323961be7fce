# A search of ClickHouse cannot tell that files were never shipped

**Found by** an outside check by a model that wrote none of the code, among the manual's stated limits.

**How it showed.** With one of two shares never run, `records` and the console give about half of the records, and name no problem.

**Cause.** Only the cursor in the sink knows what was delivered.

**Fixed for the console** (`crates/output/src/unshipped.rs`), which has the sink. It compares the range's files with the receipts of that table's shippers, newest first, and names the first that lacks one.
A shipper notes its target in its cursor for this. A console that reaches the table by another address than its shippers finds no cursor, and checks nothing.

**Cost.** Up to 2 s of listing beside each search. What it cannot check in that time, it calls unknown.

**Open for `records`,** which is given only the table, and now says that it cannot know. Each share would have to report its progress to a second table, which needs further rights, and a way to retire a shipper there too.
That was not tried, for lack of time.

**Tests.** `the_console_names_an_unshipped_file_…` fails with 0.7.0. `records_fails_on_a_table_that_lacks_a_share` is the expected failure.
