# A dropped table's cursor vouched for the new table

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A table was dropped, and one of two shares shipped anew under another `--name`. A search gave 8,520 of 11,338 records, with status 0.

**Cause.** A share's statement counted the receipts of every cursor with the same target's address.

**Fix.** It counts only its own cursor's, which it has checked against the table.

**Test.** `another_cursors_receipts_do_not_vouch_for_a_table`, seen to fail.
