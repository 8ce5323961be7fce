# A switched link took the opposite direction's segments

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** With equal TTLs, asymmetric traffic and clocks 1 ms apart, a loss of 3.93% read 0.94%.

**Cause.** Directions that nothing else orders are booked in the order of the clocks. The report corrected that only if the opposite way had lost something, and so shown a negative delay. It then moved all of them.

**Fix.** The clocks' order is believed only if they give the opposite way a positive delay too, or if all delays equal that of a direction whose way is known. Otherwise `packets`, `segments` and `lost_pct` are
null once over a tenth is guessed. The headers do not decide: they show the offset plus or minus the delay, and neither is known. The lost segments are still counted.

**Test.** `links::scripted::a_switched_link_does_not_take_the_packets_that_a_clock_offset_shows_as_going_its_way` in `crates/cli`, which also holds the figure with equal clocks.

**Cost.** A switched link with traffic in only one way had no rate either, until the second slip below was fixed.

**A slip.** The first form of this fix listed the opposite way of a link with a few guessed packets, though no packet had taken it. The test with real TCP found that, and
`two_taps_that_only_time_each_others_answers_are_no_link_beside_a_guessed_one` holds it now.

**A second slip.** A tester, a model, showed that "all delays equal" held only in scripted tests: rounding alone broke it, and a one-way link that dropped 4% had no rate. A link's row now keeps the shortest delay
of the directions whose way is known. An opposite packet seems shorter than that by the round trip between the taps, so the guessed ones are believed if none is shorter by more than 2 µs. Queues only add delay.
Test: `a_switched_link_with_jitter_has_its_packets_unless_opposite_ones_are_among_them`. It costs a few bytes a row. A one-way link still has no rate if it lost nothing, if its lossy directions were all slower
than the fastest, or in summaries before version 5. Taps that are 1 µs apart or less can still take the opposite traffic.
