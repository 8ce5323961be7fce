# Receipts vouched for rows that the target no longer had

**Found by** the model that fixed the shipper, while it read [what counts as delivered](../what-counts-as-delivered.md).

**How it showed.** After `DROP TABLE`, the shipper made a new table, sent nothing, and `--once` exited with 0. By reading only: lines for a file on standard output got their receipt before they were on disk.

**Cause.** Nothing tied a receipt to the target's present contents.

**Fix.** A shipper that finds its table empty deletes its receipts first, which can double no row. Standard output is synced before a receipt, if it is a file.

**Cost.** To begin a new table with only new records, give a new `--name` and `--from`. One sync for each record file.

**Test.** `a_table_that_was_dropped_is_filled_again_…` fails with 0.7.0. The sync has none.
