# Timestamps that tick slowly voided a steady RTT

**Found by** a tester, a model that wrote none of the code. The fix for a missed rise had caused it.

**How it showed.** On a path of exactly 40 ms, an upload with pauses had a null mean and maximum if its sender's timestamps ticked at 250 or 100 Hz, each 1,024 us, or each microsecond. 0.7.0 gave 40 ms.
With real Linux TCP and `tcp_usec_ts`, 19 of 30 records were null.

**Cause.** A tick was taken for a millisecond, so a slower clock's lag in each pause passed for a rise.

**Fix.** Once the lag exceeds what the echo allows, the timestamps count for nothing, and nor do the rises before. A connection that ends before that can still be null.
A leap of the tap's clock now also hides a true rise, as in 0.7.0.

**Test.** `a_senders_clock_that_is_coarse_or_fast_or_drifts_is_no_rise`.

## Still open

The same tester showed that a rise within a sender's first 16,000 bytes is neither measured nor voided, as in 0.7.0. Only a bulk sender's echoes are followed. No cure was tried.
