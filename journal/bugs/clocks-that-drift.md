# The drift of files' clocks passed for a change of the RTT

**Found by.** The model that judged [the admitted limits](../admitted-limits.md).

**How it showed.** With the directions in two files whose clocks part by 50 ppm, a connection of five minutes had a least RTT of 5 ms for 20.

**Cause.** A round trip adds one side's present time to the other side's least, which holds only while the clocks' offset stays.

**Fix.** `inputs/src/clocks/drift.rs` follows each long connection's least delays between two taps. If one series changes evenly, and the other direction's just the other way, the rate is taken out of the tap's times, a microsecond at a time.
Eight generated sets of 140 taps were not corrected at all.

**Not covered.** A download without timestamps that never closes times its other direction only once, so a path that shortens evenly gives the same headers. Live taps are not compared.

**Test.** `a_clock_that_drifts_leaves_a_long_connections_round_trip_right_or_null`, which now demands the right value to 0.1 ms, at four rates.

**Cost.** Large captures of several taps that share traffic are read once more.

## The fix can move the error

A tester, a model, read that only pairs of taps with drift are tied, so clocks that agree have no vote, and of two the first wins. Another model showed it with `analyze`.
With a 50 ppm fast, and traffic between a and b and between b and c, b was corrected. The least RTT between b and c was then 5 ms for 20. Before the fix, that between a and b was as wrong.

**Fix.** All taps that share traffic are tied, the surest pairs first. A pair that proves no drift is tied at the same rate, so a correction moves both of its clocks or neither.

The test also showed drift going unnoticed. The client sent only a SYN and a FIN, and the thinned sample lacked a long series in its direction. If a series changes evenly and none goes back,
the files are now read once more for just its other direction.

**Test.** `a_clock_that_drifts_changes_no_round_trip_among_three_taps`, with the drift at each tap in turn.

## An offset as well

A tester, a model, gave a clock an offset of 5 s and a drift of -100 ppm for 3,000 s. Whole records had a `server_rtt_us` of 170 ms for 20.
The offset was fitted to the whole sample, and the drift was then taken out from the start. Now the offset is fitted without the drift.
The test is `the_offset_of_a_clock_that_also_drifts_is_that_of_its_start`.

A drift that adds up to a second within the sample still passes for a conflict, and makes all records partial. The search for steps does not know of drift, so that mark was left.

## A slew

That tester's script also slews a clock for a part of the capture. Whole records then had a least RTT of 17 µs for 30 ms, as with 0.7.0, since only an even rate is corrected.
It is open, and no cure was tried. The one to try is a rate for each part of the series. The expected failure is `a_slew_within_max_skew_leaves_a_round_trip_right_or_null`.
