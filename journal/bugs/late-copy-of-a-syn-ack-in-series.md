# A mirror's late copy of a SYN-ACK counted as a retransmission at a second tap

**Found by** a model that traced the accuracy gate's cells which fail against 0.6.0.

**How it showed.** Two taps in series both had late mirrors. The second tap's copy of the SYN-ACK came after the client's ACK, and counted as a packet and a needless retransmission.

**Cause.** The compact state of a handshake keeps one time for all taps. So the copy seemed later than it was by the way between the taps, and over the 50 ms that a copy may take.

**Fix.** Once a mirror is known, the later taps are taken to have shown the SYN-ACK by the compact state's last packet.

**Test.** `the_late_copy_of_a_syn_ack_at_the_second_tap_of_a_series_may_follow_the_clients_ack`.
