# A switched link took the opposite direction's segments

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** With equal TTLs, asymmetric traffic and clocks 1 ms apart, a loss of 3.93% read 0.94%.

**Cause.** Directions that nothing else orders are booked in the order of the clocks. The report corrected that only if the opposite way had lost something, and so shown a negative delay. It then moved all of them.

**Fix.** The clocks' order is believed only if they give the opposite way a positive delay too, or if all delays equal that of a direction whose way is known. Otherwise `packets`, `segments` and `lost_pct` are
null once over a tenth is guessed. The headers do not decide: they show the offset plus or minus the delay, and neither is known. The lost segments are still counted.

**Test.** `links::scripted::a_switched_link_does_not_take_the_packets_that_a_clock_offset_shows_as_going_its_way` in `crates/cli`, which also holds the figure with equal clocks.

**Cost.** A switched link with traffic in only one way has no rate either, and so no alert on it.

**A slip.** The first form of this fix listed the opposite way of a link with a few guessed packets, though no packet had taken it. The test with real TCP found that, and
`two_taps_that_only_time_each_others_answers_are_no_link_beside_a_guessed_one` holds it now.
