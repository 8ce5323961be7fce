# A late mirror's copy of a retried SYN counted as a retransmission

**How it showed.** The accuracy gate against 0209a84 listed spurious retransmissions behind a late mirror that had been 0 and were 1. Three were looked at packet by packet. Each had a SYN that was retried, with copies 17 to 46 ms late.
In the one whose records were compared, 0209a84 had the same false retransmission, and called it lost.

**Cause.** The compact state knew the mirror, but hands no list of packets to the full one. If the connection went on between a retry and its copy, the copy found no original. Without an IP ID it was
believed only within the direction's first four segments, and not at all before the client's ACK.

**Fix.** Behind a known mirror, a SYN is a copy whenever the rules for a first copy say so. So is a client's that follows its retry within 50 ms, once the server has gone on.

**Cost.** None in state. In the gate's captures behind a late mirror it mends 77 counts and spoils none.

**Test.** `copies::the_late_copy_of_a_retried_syn_…` in `crates/tcp`.
