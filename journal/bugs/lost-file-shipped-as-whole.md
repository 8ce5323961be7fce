# A sink that had lost a file became a table that passed for whole

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A record file was lost before it was shipped. `records` on the sink named it and exited with 1. `ship --once` and a search of the table exited with 0.

**Cause.** The shipper looked only at the files that were listed.

**Fix.** It runs the readers' audit, with its receipts counted as files, so a loader may still take what has been shipped. A minute that lacks one gets a mark in the cursor, since the sink forgets the loss when that minute expires.

**Tests.** `a_file_that_is_lost_before_it_is_shipped_is_missed_until_it_is_back` and `a_table_still_lacks_a_lost_file_when_the_sink_no_longer_misses_it`, both seen to fail.
