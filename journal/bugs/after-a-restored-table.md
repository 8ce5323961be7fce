# What the fix for a restored table left, or caused

**Found by** a tester, a model that wrote none of the code. Each showed twice or more on chdb, and passed without its trigger.

## Fixed

**A running shipper doubled rows,** which 0.7.0 did not. A partition was detached for 10 s, or an emptied table got its backup's parts 10 s later. The table then had 5,658 and 8,498 rows for 4,249.
The first look that missed a witness sent everything again, and attached parts pass no deduplication. The shipper now waits while the table changes, has detached parts or is being restored, and 30 s more.
That costs 30 s after a real restore. A restore that shows no sign for longer, or a shipper that starts during one, can still double rows, and the manual says to stop the shippers for those.
The test is `a_running_shipper_doubles_no_part_that_is_detached_for_a_while`. `RESTORE` itself was not run.

**Days that the operator had deleted from the sink were not marked as lost,** since only retention's mark was read. The oldest file now stands in for it.
The test is `a_restored_table_is_said_to_lack_days_that_the_operator_has_deleted_from_the_sink`.

## Still open

These were open in 0.8.0. [Asking the table](../asking-the-table.md) replaced the witnesses.

| What | Cause | A cure to try |
|---|---|---|
| A rule with `WHERE` hides a restore: 2,840 of 5,710 rows | A block that a rule may have deleted counts as present | Choose witnesses that no rule selects |
| Expired files are not marked if the backup had no older rows, or was made during a backlog: 10,136 of 13,783 | The table's newest older row vouches for all before it | Keep the receipts' time with the witnesses |
| A loss is forgotten after `EXCHANGE TABLES`, or when its folder is empty | Another table's id drops the marks, and an empty folder passes the audit | Drop a mark only once its minute has a receipt |
| Old shares' witnesses stay for good | Nobody renews or removes them | A starting share adopts those of another number of shares |
| The oldest files are deleted unshipped, and nothing is marked: 4,274 of 5,710. A second tester, also a model, found this and the next | All before the oldest folder counts as expired | Keep in the cursor the minute up to which all was delivered |
| A cursor of 0.7.0 carries its receipts to another table, or through a restore: 1,400 of 4,293 | It has neither a mark nor witnesses | Withdraw a table's receipts if they have no witnesses |
