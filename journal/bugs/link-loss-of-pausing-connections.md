# What a link lost of connections that pause was booked after the taps

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** With messages 30 s apart, 441 of a link's 745 losses were in `lost_after_tap`. With 10 s, none was.

**Cause.** A proxy was suspected between two taps if the receiver had ever sent a SACK and the second tap had no hole. A later piece inherited the SACK and forgot the holes, so
each lost last segment passed for a proxy's retransmission. By reading, a D-SACK or reordering behind the taps did the same within one piece.

**Fix.** That rule is gone. A SACK need not be of the repeated bytes, and the rule of selective repeats finds every proxy in the tests and cases without it.

**Test.** `blame::a_link_keeps_the_loss_of_a_connection_that_pauses` in `crates/tcp`.

**Cost.** None.
