# Clock steps that were neither corrected nor a gap

**Found by** an independent tester of the clients and connectors.

**How it showed.** A clock stepped 30 s forward in the last twentieth of a small capture, and 600 records were whole and wrong. In generated traffic, a step back of 5 s
within a silence got no warning, and one of 2 s made `analyze` shift two healthy taps. Both gave false retransmissions.

**Cause.** The comparison of two clocks drops a tenth of the delays as outliers, even if they are one stretch of time. Nothing checked the offsets that it gave.

**Fix.** `clocks/discord.rs` checks them. Four impossible delays in a row between two taps make a gap, from the last possible one to the next. If the captures end apart, as a step makes them,
all of them is sampled for this. Steps that the reading will correct are allowed for.

**Cost.** Up to two more readings where captures end over a second apart. A rotation whose clock stepped back can be partial from the next file on, since the sample does not carry the shift over.

**Still open.** A step beyond the first 16,384 frames of a large capture goes unnoticed if it hides in a silence that is usual there and the captures end together by their timestamps.
So does a step of a tap that shares too little for four delays.

**Tests.** In `crates/analyze`: `clocks::a_step_near_either_end_…`, `clocks::a_step_that_hides_in_a_usual_silence_of_…` and `clocks::a_step_that_is_corrected_…`.
Expected failure: `clocks::a_step_that_hides_in_a_usual_silence_is_a_gap_though_…`.
