# A retransmission that crossed two taps counted as lost between them

**How it showed.** The accuracy gate against 0209a84 had one such segment in a lab capture. Both taps show each packet with two TTLs, and the second one's clock is 25 ms late.

**Cause.** The compact state keeps one TTL, so each tap's second one joins as a new vantage after the handshake. That passes for a route change, and repeats of earlier bytes are left out of the links' loss until those
bytes are acknowledged. The acknowledgement was stamped before the late tap showed the retransmission, so only the first tap's sighting was left out.

**Fix.** The join is also kept while a vantage that has not passed it still owes a repeat. In the gate that mends four counts, and changes no other.

**The rest of it.** Its fixer found that a retransmission which is between the two taps just as the second TTL joins was settled as lost there.
A vantage that joins a series with the packet that another has just shown at the same tap is now no route change. It goes on from that one's state.
In the gate against 0.4.0 that mends four more counts, and spoils none.

**Cost.** None is known.

**Tests.** `copies::a_retransmission_that_is_acknowledged_before_a_late_tap_…` and `copies::a_retransmission_that_is_on_its_way_…` in `crates/tcp`. The second was seen to fail first.
