# A handshake that succeeded in a later piece kept its packets among the failed ones

**Found by.** A tester, which is a model that wrote none of the code, in release 0.7.0.

**How it showed.** 100 connections succeeded at their SYN of 63 s. Their joined rows had 1,800 packets and 600 retransmissions, and `report loss --established` had 1,200 and 100.

**Cause.** A later piece replaced the connection's count, but knew nothing of the earlier pieces' traffic.

**Fix.** The dormant attempt carries their packets and retries, which are booked anew on success. All retries go into the handshake's first minute, so that they are taken back where they were booked. An attempt that reports leave out is followed too, for its traffic alone. The simulator's seed 4000018 showed that a first version lost track of such a one.

**Test.** `the_tries_of_all_pieces_become_retransmissions_in_the_first_minute_once_the_handshake_succeeds` in conntrack's `retries.rs`. The checks that summaries add up to records expect this move, and are still exact.

**Cost.** Four small numbers for each dormant attempt. One that 0.7.0 stored has none. Data in an earlier piece's SYN is not added to the established `bytes`.
