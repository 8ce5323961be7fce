# A resent single byte whose ACK had passed the tap was taken for a keep-alive

**Found by.** A tester, which is a model that wrote none of the code, in release 0.7.0.

**How it showed.** Real Linux sent 10 single bytes, and each first ACK was lost behind the tap. The kernel resent 10, and the record had none.

**Cause.** Any repeat of an acknowledged last byte was a keep-alive.

**Fix.** It is a retransmission if it is the sender's latest packet over again, 150 to 900 ms later. Keep-alives are set in whole seconds.

**Test.** `a_byte_whose_ack_was_lost_is_resent_and_the_keep_alives_after_it_are_not` in tcp's `recuts.rs`, at one tap, split and in series, with and without IP IDs and timestamps.

**Cost.** None. After a longer timeout the headers allow both readings, and it stays a keep-alive.

**A slip.** A tester, a model, found that with clocks 5 ms apart such a byte cancelled a link's real loss. The tap that showed it second relied on the list of resent bytes, which an early answer had cleared, and so saw
a keep-alive. Each tap now also applies the rule to its own latest packet. The test is `a_byte_that_is_resent_needlessly_cancels_no_loss_of_a_link`.
