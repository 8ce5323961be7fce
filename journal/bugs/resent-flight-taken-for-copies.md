# After a dead link, a resent flight was taken for copies

**Found by** a model that looked for surplus retransmissions of IPv6 at three taps.

**How it showed.** Real Linux TCP was laid at three taps, without IP IDs. With the first tap's clock 12 ms late, 7 of 405 connections differed from that tap alone, and lacked up to three packets and retransmissions.

**Cause.** The tap behind the link showed the retransmissions first, and timed them as new. At the first tap they then seemed to repeat an original of under half a round trip ago.

**Fix.** That rule no longer goes by a timed segment that was itself resent.

**Test.** `a_flight_that_is_resent_after_a_dead_link_is_no_copy_on_any_clock`.
