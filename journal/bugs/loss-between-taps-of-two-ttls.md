# A retransmission that crossed two taps counted as lost between them

**Partly fixed.**

**How it showed.** The accuracy gate against 0209a84 had one such segment in a lab capture. Both taps show each packet with two TTLs, and the second one's clock is 25 ms late.

**Cause.** The compact state keeps one TTL, so each tap's second one joins as a new vantage after the handshake. That passes for a route change, and repeats of earlier bytes are left out of the links' loss until those
bytes are acknowledged. The acknowledgement was stamped before the late tap showed the retransmission, so only the first tap's sighting was left out.

**Fix.** The join is also kept while a vantage that has not passed it still owes a repeat. In the gate that mends four counts, and changes no other.

**Open.** If the retransmission is between the two taps just as the second TTL joins, and no data has been acknowledged yet, it is settled as lost there. That was found while the test was written, and no fix was tried.
`a_retransmission_that_is_on_its_way_as_a_second_ttl_joins_…` is expected to fail.

**Test.** `copies::a_retransmission_that_is_acknowledged_before_a_late_tap_…` in `crates/tcp`.
