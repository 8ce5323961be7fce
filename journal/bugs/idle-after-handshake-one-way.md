# Seen from the server alone, a connection that waited after its handshake counted twice

**Found by.** A tester, which is a model that wrote none of the code, in release 0.7.0.

**How it showed.** 20 real Linux clients connected, waited 20 s and fetched. The tap saw only the server's direction. There were 40 unlinked, whole rows, and 0% were established.

**Cause.** A half-open connection was forgotten unless a retry was due. With the client unseen, a SYN-ACK that is not repeated is the sign of success.

**Fix.** Such a handshake stays dormant as an established connection does, and is resumed by exact numbers. It is kept among the strays, which are evicted first, so a flood of answers displaces no established connection. An eviction marks what may have resumed it.
Keeping it as an attempt was rejected: that lasts for 136 s only, and lets each lone SYN-ACK decide whether the next is a first piece.

**Test.** `a_connection_whose_client_is_unseen_may_wait_after_its_handshake` in conntrack's `retries.rs`.

**Cost.** Each SYN-ACK whose SYN no tap saw takes a dormant entry for `resume-window`, and closes without the short cut. That was not timed. Its first minute can be corrected for as long.

**Still open.** If the SYN-ACK was retried for so long that another retry is due, the handshake is kept as an attempt, and so for only 136 s.
The expected failure is `it_may_wait_for_minutes_also_if_its_syn_ack_was_retried`.
