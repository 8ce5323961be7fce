# After a restore of the sink, a table had connections twice

**Found by** a tester, a model that wrote none of the code.

**How it showed.** The sink and all disks were restored from a backup of 35 s before. 237 of 3,321 connections were then in the table twice, and `--once` and searches exited with 0.

**Cause.** The restored shards export their open connections again, in files with new names. The restored cursor had forgotten the later blocks, and only blocks with receipts were compared.

**Fix.** A run first compares the lists that the last one left in the table with its receipts. Blocks that only the lists have are noted as strays, until a receipt names them, the table
loses them, or the operator keeps them. Meanwhile `--once` and searches of their minutes fail. They are not deleted, since most are the only record of what the restore lost.

**Test.** `rows_that_a_restored_sink_does_not_know_of_are_reported_until_they_are_kept_or_dropped`.

**Cost.** A run's first round reads the receipts twice. Nothing is found if the backup is older than the cursor's first receipt.

## A shipper that runs on

A tester restored the sink in place under a running shipper, and 880 of 3,852 connections were there twice without a word. Only a run's first round looked for strays, and the next
replaced the table's list. Now every later round reads a day's list before it replaces it, which costs one more query for each day that has changed.
The test is `a_running_shipper_reports_rows_that_a_sink_forgets_in_place`.
