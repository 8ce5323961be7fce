# A new cursor took the receipts of another server

**Found by** a tester, a model that wrote none of the code.

**How it showed.** One sink fed two servers' `flows.records`. The archive's cursor was deleted to ship everything anew. It took the other's receipts and sent nothing: 1,200 of 3,600 rows, and all exited with 0.
By reading, two IPFIX shippers with one `--name` split the records between their collectors.

**Cause.** One shared block was taken as proof of the same table, but every table of a sink gets the same blocks. All collectors had the same id.

**Fix.** The other cursor must be for this very server, or for the table whose id this one's statement has, as after a restore elsewhere. A collector's id has its address, so the earlier shipper exits.

**Test.** `a_new_cursor_goes_on_from_that_of_a_restored_server_and_from_no_other_servers`, `two_collectors_do_not_split_one_cursors_records`.

**Cost.** A table that is restored on a new server without `crosstap_progress`, and gets a new cursor, counts as another. It gets all that the sink has.
