# A Fast Open SYN that was lost between two taps counted as two losses

**Found by.** A tester, which is a model that wrote none of the code, in release 0.7.0.

**How it showed.** A link between two taps dropped 10 SYNs with data from real Linux. `lost_between_taps` was 20.

**Cause.** Linux retries with a bare SYN, and sends the data after the handshake. The record took that second repeat off `lost_after_tap` only.

**Fix.** The data is the [rest](split-resend-doubles-the-loss.md) of the SYN. The record's correction is gone.

**Test.** `a_syn_with_data_that_is_retried_without_is_one_loss` in tcp's `recuts.rs`, at one tap, split and in series, with and without IP IDs and timestamps.

**Cost.** A connection with declined data that is open across the upgrade from 0.7.0 has one loss too many.
