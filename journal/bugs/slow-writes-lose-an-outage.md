# A slow or hung disk lost an outage's packets

**Found by** a tester, a model that wrote none of the code.

**How it showed.** With syncs of 1.5 s, the cluster fell further behind after an outage of 40 s, and gave the tap up: 74,639 packets were in no record. A hang in a deletion had 21,224 later packets refused, although they were in memory.

**Cause.** One thread did all jobs, so each read waited for a newer batch's write. A release did not count as running, so its hang was never noticed.

**Fix.** [Two lanes](../two-lanes-to-the-disk.md). Only a read can now hold up what is sent, and its hang is noticed.

**Test.** `a_write_or_a_release_that_hangs_holds_up_no_read` in `crates/agent`.

**Cost.** One more thread for each live tap.
