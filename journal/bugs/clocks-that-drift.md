# The drift of files' clocks passed for a change of the RTT

**Found by.** The model that judged [the admitted limits](../admitted-limits.md).

**How it showed.** With the directions in two files whose clocks part by 50 ppm, a connection of five minutes had a least RTT of 5 ms for 20.

**Cause.** A round trip adds one side's present time to the other side's least, which holds only while the clocks' offset stays.

**Fix.** That time is [a gap](#a-slew). The test is `a_clock_that_drifts_leaves_a_long_connections_round_trip_right_or_null`.

## The correction was undone

The first fix measured a rate from long connections' delays, and took it out of the tap's times from its first frame to its last. Testers, which are models, broke it three times.

| Find | Whole records had | Mended by |
|---|---|---|
| Of three taps, the sound one in the middle was corrected | A least RTT of 5 ms for 20 | Tying all taps that share traffic |
| A clock had an offset of 5 s as well | A `server_rtt_us` of 170 ms for 20 | Fitting the offset without the drift |
| A slew of 40 s passed for a drift of the whole capture | A `server_rtt_us` of -409 ms for 20. In a day's capture, 17,253 connections had two | Undoing the fix |
| Two applications' timers parted, beside exact clocks | A `server_rtt_us` of -69 ms for 20 | The same. Only bare ACKs now show a clock's course |

A rate that is applied beyond its evidence can make an error a thousand times the clock's own. A mark cannot, so no time is moved any more.
The tests of the last two are `a_slew_that_lasts_as_long_as_the_only_long_connection_changes_no_later_record` and `applications_whose_timers_part_are_no_drift`.

A drift that adds up to a second within the sample passes for a conflict, and makes all records partial, as in 0.7.0. Comparing the clocks without the drift cured that, and went with the correction.

## A slew

A tester's script slews a clock for a part of the capture. Whole records then had a least RTT of 17 µs for 30 ms, as with 0.7.0.

**Fix.** `inputs/src/clocks/slews.rs` follows each connection's least delays in 32 parts, on the corrected clocks. If they move by ten times their noise, and most series of both directions move with them, the times of the moves are a gap.
Correcting only that time was not built. A download without timestamps times its way back only at its ends, and the other way's course includes its queues.

| Tried | Result |
|---|---|
| Comparing only the lowest and the highest level | Spikes of delayed ACKs agreed by chance, in 2 of 3 generated sets of 140 taps. With a running median, and the whole course compared, none of 10 sets was marked |
| Sparing connections whose both directions one tap sees | The tester's taps in series still had an RTT of 21 ms for 32 |

**Tests.** `a_slew_within_max_skew_leaves_a_round_trip_right_or_null`, `a_slew_or_a_small_step_marks_the_records_of_its_time_only` and `a_path_that_grows_longer_is_no_slew`.

**Cost.** Large captures of several taps are read once or twice more. The gap also marks short connections of that time, whose round trips are right. In the tester's capture of 300 s, half of it slewed, no record stayed whole.

**Left.** We slewed one tap of five generated sets. 20 ms in 40 s and a step of 100 ms were each found in four, and 5 ms in one. The set that showed nothing had 200 packets a second.
One connection alone cannot always tell: a download without timestamps whose tap's clock gains has the same headers as one whose queue grows, until it ends.

[One estimator](../one-clock-estimator.md) has since replaced the gap by nulls, also in a cluster. The code is in `clocks/src/moves.rs`.
