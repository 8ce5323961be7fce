# A shipper of 0.7.0 sent the new negative counts as null

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A shipper that had not been restarted in the upgrade sent 100 of 400 records with null for -1, and gave receipts for them.

**Cause.** The later piece of an early record can now take counts back. Record files kept version 3, so 0.7.0 read them, and it takes a negative count for null.

**Fix.** Record files have version 4. In the tester's script the old shipper now names each file and gives no receipt, and the new one delivers all records right.

**Cost.** Earlier releases read no new record file, so shipping waits until the shippers are restarted. The changelog has the step.

**Test.** `a_new_file_has_no_version_whose_readers_take_a_negative_count_for_null`.
