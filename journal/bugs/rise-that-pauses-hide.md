# A paced download hid a rise of the RTT (N15)

**Found by** a model that tried the product as an operator.

**How it showed.** The way from a sender to the taps became 50 ms slower. The sender paused 100 ms between segments, and the record's mean and maximum stayed at 40 ms.

**Cause.** While the receiver sends no data, only echoes time the sender's side. Their lower bound falls short by the sender's pause.

**Fix** (`crates/tcp/src/rtt/transit.rs`). A connection follows the least capture time less timestamp of its bulk sender, and keeps the highest rise that the echoes allowed but did not show.
If that lies well above the highest sample, the mean and the maximum are null, also in a joined row. Reports leave out the periods with such a rise.

| Option | Outcome |
|---|---|
| [Measure the rise](../experiments/rise-by-timestamps.patch) by the timestamps | Built on 89f1c2a4. Six tests failed, since it used a stored lane that was taken and more of the time than trains keep. Not taken up again: a [sender's clock that stands](../last-rows.md#no-observer-can-tell), or a tap's that slews, would give a rise that never was |
| Null | Kept. Those clocks then cost only a needless null |

**Cost.** A connection's state grows from 248 to 256 bytes, and its stored form by up to five. `RttRise` does not fire for a rise that only such connections have.

**Left.** Without timestamps, or with ones that tick faster, the rise leaves no trace. Nor does one that comes before the first 16 kB. A null for every such download would also take away the receiver's side, which is measured.

**Tests.** `a_rise_on_the_way_from_a_sender_that_pauses_voids_the_mean_and_the_maximum` replaces the expected failure, which asked for a measurement.
`a_minute_in_which_a_sender_that_pauses_may_have_been_delayed_has_no_round_trips`, `a_piece_that_may_hide_a_rise_leaves_its_connection_only_the_least_round_trip`.
