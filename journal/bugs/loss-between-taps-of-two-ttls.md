# A retransmission that crossed two taps counted as lost between them

**How it showed.** The accuracy gate against 0209a84 had one such segment in a lab capture. Both taps show each packet with two TTLs, and the second one's clock is 25 ms late.

**Cause.** The compact state keeps one TTL, so each tap's second one joins as a new vantage after the handshake. That passes for a route change, and repeats of earlier bytes are left out of the links' loss until those
bytes are acknowledged. The acknowledgement was stamped before the late tap showed the retransmission, so only the first tap's sighting was left out.

**Fix.** The join is also kept while a vantage that has not passed it still owes a repeat. In the gate that mends four counts, and changes no other.

**The rest of it.** Its fixer found that a retransmission which is between the two taps just as the second TTL joins was settled as lost there.
A vantage that joins a series with the packet that another has just shown at the same tap is now no route change. It goes on from that one's state.
In the gate against 0.4.0 that mends four more counts, and spoils none.

**Cost.** Accuracy at some route changes, as an independent tester of the fix measured. If the new route adds a second TTL at one tap and leaves another tap, loss between taps around the change is miscounted, or booked after the tap.
Of 1,200 generated connections with such a change, 473 got worse than with 0.4.0. In 100 downloads of 30 s it was 15 of 887 losses, none from 2 s after the change, and the same as a route change without a second TTL gives.
On steady routes the counts are now exact, and 121 of the tester's 4,200 connections got better.

**Tests.** `copies::a_retransmission_that_is_acknowledged_before_a_late_tap_…` and `copies::a_retransmission_that_is_on_its_way_…` in `crates/tcp`. The second was seen to fail first.
