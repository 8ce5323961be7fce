# A flight that was resent past new taps was not counted

**Found by** a model that worked on the fixes, with a random test of outages.

**How it showed.** A link died with ten segments in flight, and the route moved off its upstream tap. The whole record had no retransmission for those ten, and the link lacked their loss.
`retransmissions` was wrong in 1,377 of 10,000 random outages.

**Cause.** A tap that joins a series starts at the first byte that it shows, since a slow clock may show originals late. No tap on the new route had seen the flight, so none saw a repeat.

**Fix.** A joining tap takes over the stream of a tap that saw the originals, if all such taps have missed its packet. The packet must have newer headers than theirs, or belong to the flight of a dead link.

**Left.** 119 of the 10,000 are still wrong. In a run just before the last changes, 24 of the first 30 had a clock 0.3 s off, and five others neither IP IDs nor timestamps. `so_is_every_flight_although_clocks_are_far_apart` is the expected failure.

**Test.** `a_flight_that_is_resent_past_new_taps_is_retransmitted_and_lost_on_the_dead_link`.
