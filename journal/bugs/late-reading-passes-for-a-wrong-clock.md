# A starved agent took its clock for 4 s off

**Found by** repeating the takeover test on starved cores, once in 42 runs. That log is gone, so the cause is from reading, and a test of the logic shows it.

**How it showed.** The agent dropped what it had captured to the spool, although the node shared its clock.

**Cause.** A node's clock seems behind by as long as its message waits to be read. The first vote waits a second for better samples, but that second passed while the agent stood still. With two nodes it did not wait at all.

**Fix.** The wait counts only time that has passed between samples on both clocks, to which a pause adds little and a backlog nothing. A first vote that puts the host's clock ahead always waits.

**Test.** `a_tap_that_reads_its_first_messages_late_does_not_take_its_clock_for_wrong`.

**Cost.** A tap whose clock really is ahead learns that up to a second later.
