# A reroute during a stall listed links that no packet had crossed

**Found by** an outside check, by a model that wrote none of the code.

**How it showed.** 18 of 300 scripted reroutes gave a row from a tap of the old route to one of the new.

**Cause.** A retransmission within `max-skew` passed for a slow clock's copy, although its IP ID had counted on. And a resent flight brings nothing new, so the old taps had missed nothing if the booking came just then.

**Fix.** The IP ID counts, and no packets are booked between a tap that has just joined and one that has been silent since.

3 of the 300 then still had such a row, without loss. The test for those that begin a later piece, `a_reroute_that_begins_a_later_piece_makes_no_link_either`, passes since
[a joining tap carries on the flight](flight-resent-past-new-taps.md). The 300 were not run again.

**Test.** `a_reroute_during_a_stall_makes_no_link_of_an_old_tap_and_a_new_one`.
