# A reroute during a stall listed links that no packet had crossed

**Found by** an outside check, by a model that wrote none of the code.

**How it showed.** 18 of 300 scripted reroutes gave a row from a tap of the old route to one of the new.

**Cause.** A retransmission within `max-skew` passed for a slow clock's copy, although its IP ID had counted on. And a resent flight brings nothing new, so the old taps had missed nothing if the booking came just then.

**Fix.** The IP ID counts, and no packets are booked between a tap that has just joined and one that has been silent since.

**Left.** 3 of the 300 still have such a row, without loss. Two begin a later piece, and one is within `max-skew`. All come near a booking. `a_reroute_that_begins_a_later_piece_makes_no_link_either` is the expected failure.

**Test.** `a_reroute_during_a_stall_makes_no_link_of_an_old_tap_and_a_new_one`.
