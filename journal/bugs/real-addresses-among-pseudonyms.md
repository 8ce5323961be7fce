# Subscribers' real addresses were shipped in spite of pseudonyms

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** A share without the key started beside one with it, and shipped 9,864 real addresses. After a lifecycle rule, a restart without the key was accepted. The refusal's advice to delete the cursor
gave 24,126 rows for 17,006 records, 5,925 of them with real addresses. A single address in `--subscribers` was its own pseudonym.

**Cause.** The only guard was one file in the sink, which was read before the wait for the target and overwritten after it.

**Fix.** A table has a constant column `addresses`, which shippers compare before and after each insert, and searches with a key too. It is a column and no comment, since `ADD COLUMN IF NOT EXISTS` lets only the first writer win.
A table of 0.7.0 gets it on the word of its cursor, or if it is empty, or else of the operator. For all targets, a shipper first leaves a mark that names its addresses, and then looks for others' marks.
That needs no conditional write. One whose registration is lost goes on only to a table, or once the operator has confirmed its options. Prefixes of fewer than 16 addresses are refused.

**Cost.** The first start after the upgrade needs the right to add a column. Two new shares with different options that start in the same instant may both be refused.

**Tests.** Those in `crates/cli/tests/cluster/shipping/pseudonyms.rs` fail with 0.7.0. `registration.rs` in `crates/sink` tests the race, and `shipping/released/` the upgrade.
