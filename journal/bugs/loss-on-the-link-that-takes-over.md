# A dead link's loss was booked on the sound link that took over

**Found by** an outside check by a model that wrote none of the code. The model that fixed it found the sibling with data.

**How it showed.** A link died for a minute, and the route moved to a spare. The spare, which dropped nothing, headed `report links` with 271 lost segments.
They were SYNs whose retry came after a back-off of 32 s.

**Cause.** Repeats count on a link only if both its taps watched from before the original. A tap was taken to have done so if it showed its first packet soon after
the record began. But a later piece begins long after its direction did. The sibling: if the spare's clock was early, it showed the first retransmission after the move before
the old tap did. Nothing then said that this was one, so the rest of the flight counted as lost on the spare.

**Fix.** A direction that an earlier piece has shown is old for every tap that joins it. A join covers the whole flight if it ends a silence, or if another tap then shows the joining
packet as a repeat. A tap that joins with a retried SYN has seen none of the earlier tries, where it was credited with all but one. The lost SYNs are in the record's
`lost_between_taps` and on no link, as they are after a shorter back-off: no packet of theirs ever crossed the dead one.

**Tests.** `blame::syns_that_a_dead_link_dropped_are_on_no_link_however_long_the_back_off` and `blame::no_sound_link_is_blamed` in `crates/tcp`. The second draws incidents at random.
With outages of 5 to 120 s, 0.7.0 blamed a sound link in 675 of 20,000. With outages from 0.3 s on, none of 20,000 does now.

**Cost.** No state. Not timed.
