# Clock steps that were neither corrected nor a gap

**Found by** an independent tester of the clients and connectors.

**How it showed.** A clock stepped 30 s forward in the last twentieth of a small capture, and 600 records were whole and wrong. In generated traffic, a step back of 5 s
within a silence got no warning, and one of 2 s made `analyze` shift two healthy taps. Both gave false retransmissions.

**Cause.** The comparison of two clocks drops a tenth of the delays as outliers, even if they are one stretch of time. Nothing checked the offsets that it gave.

**Fix.** `clocks/discord.rs` checks them. Four impossible delays in a row between two taps make a gap, from the last possible one to the next. If the captures end apart, as a step makes them,
or a tap has silences of over a second in its sample, all of them is sampled for this. Steps that the reading will correct are allowed for.

**A step at the very start.** An independent tester of the fixes stepped a clock by an hour, 10 s into two hours. The thinned sample kept under four delays from before, and 20 records were whole and wrong.
At the start, one delay now counts if it is off by over a minute and by about a tap's longest silence. If the sample keeps none, as with one connection of 7,000, the step still goes unnoticed:
`clocks::a_long_step_after_the_first_connection_…` is expected to fail.

**Cost.** Up to two more readings for such captures, which include large sets with one sparse tap. A rotation whose clock stepped back can be partial from the next file on, since the sample does not carry the shift over.

**Limit.** A step goes unnoticed if the tap shares too little for four delays. So does a step back within a long silence of a large capture that had none in its sample, if the captures end together by their timestamps.

**Tests.** In `crates/analyze`: `clocks::a_step_near_either_end_…`, `clocks::a_long_step_after_the_first_few_…`, `clocks::a_step_that_hides_…` and `clocks::a_step_that_is_corrected_…`.
`unnoticed::a_clock_step_on_a_tap_that_shares_little_…` shows the limit, and is expected to fail.
