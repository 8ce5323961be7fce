# Two early records of one connection are two first pieces

**Found by** the check of the promises.

**How it showed.** After a wait for a tap, the records had a few more first pieces than the reports had connections.

**Cause.** A connection that is picked up midway is two entries until its directions share a number. Both can come due before the packet that joins
them, which the silent tap holds.

**Fix.** None: this is no bug, since no observer can tell within the deadline. At the time of export the same packets may as well be two connections on reused ports,
and an exported record cannot be changed. Both records are partial, every packet is in one record, and the reports are right.

**Cost.** None.

**Tests.** `early_records_that_prove_to_be_one_connection_are_partial_and_counted_once`. It replaces an expected failure that demanded one first piece, and also
checks that the later piece names the older record.
