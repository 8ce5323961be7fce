# A timeout became an RTT sample

**Found by** a tester, a model, with real Linux TCP.

**How it showed.** Each direction crossed its own tap, there were no TCP timestamps, and the clocks were 3 ms apart. A path of 20 ms got an `rtt_max_us` of 320 ms, unmarked.

**Cause.** The early clock showed an ACK before the retransmission that it answered. So it ended the original's sample, before Karn's rule could cancel that.

**Fix** (`crates/tcp/src/rtt`). After a slow sample across two clocks, the direction keeps what undoes it, for as long as the clocks can hold a retransmission back. That takes no more memory.
Dropping all such samples would have lost real peaks. A report keeps the sample only if a booking line falls between the two packets.

**Tests.** `an_ack_that_an_early_clock_shows_before_the_retransmission_times_nothing`, and for the sound case `a_late_ack_with_no_retransmission_is_a_sample_on_any_clock`.
