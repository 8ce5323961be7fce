# Receipts vouched for another table, and a running share missed their withdrawal

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A named shipper went to a standby server and back, and left the main table with 4,249 of 7,119 records. After a server had come back empty, a share that kept running left it with 17,131 of 28,450.

**Cause.** Nothing tied receipts to a table. And a share read no receipts of a folder whose names were unchanged, for six hours.

**Fix.** The cursor notes the table's UUID, and forgets its receipts at another. Each listing reads the receipts, which takes about three times the requests.

**Test.** `a_named_cursors_receipts_count_only_for_the_table_that_gave_them`, `a_running_share_delivers_again_what_another_has_found_gone`.
