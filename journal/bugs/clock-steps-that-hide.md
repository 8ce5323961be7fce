# Clock steps that were neither corrected nor a gap

**Found by** an independent tester of the clients and connectors.

**How it showed.** A clock stepped 30 s forward in the last twentieth of a small capture, and 600 records were whole and wrong. In generated traffic, a step back of 5 s
within a silence got no warning, and one of 2 s made `analyze` shift two healthy taps. Both gave false retransmissions.

**Cause.** The comparison of two clocks drops a tenth of the delays as outliers, even if they are one stretch of time. Nothing checked the offsets that it gave.

**Fix.** `clocks/discord.rs` checks them. Four impossible delays in a row between two taps make a gap, from the last possible one to the next. [All of the captures](clocks-compared-only-at-the-start.md)
is sampled for this. Steps that the reading will correct are allowed for.

**A step at the very start.** An independent tester of the fixes stepped a clock by an hour, 10 s into two hours. The thinned sample kept under four delays from before, and 20 records were whole and wrong.
At the start, one delay now counts if it is off by over a minute and by about a tap's longest silence. The sample may keep none, as with one connection of 7,000.
So if a tap has a silence of over a second, the first 204 frames of each are compared too, with nothing thinned out.

**A shorter step at the start.** Under a minute, one early answer may be to a packet from before the capture, whose retransmission it shows. That cannot be if the answering side has shown its SYN.
So such an answer now counts on its own, if no tap shows its packet earlier, and one of the two taps has a silence that could hold the step.
An independent tester of the fix showed that the packet may lie beyond a large tap's sample: one failover made all 41,797 records partial. Every sample must now be able to show it (`clocks::a_retransmission_whose_original_…`).
What remains is a needless gap at the start if the first shared segment passed no tap, lost its ACK and was resent past one.

**A tap that shares little.** Four delays are asked for because a retransmission can pass for an impossible one. A copy with the same IP ID or timestamp cannot, and no queue holds it for 5 s.
At either end of whole captures, one such copy now makes a gap.

**`ending` after a step back is no bug.** In three generated sets, six whole records ended `idle` and not `end_of_feed`. The shift leaves out the silence in which the clock stepped, so later times are 13 to 96 ms early.
The same six records change if there is no step, and that tap's clock is merely behind by as much, which `max-skew` allows. Their `idle-timeout` ends that close to the end of the run.

**Cost.** Up to two more readings. A rotation whose clock stepped back can be partial from the next file on, since the sample does not carry the shift over.

**Limit.** A step goes unnoticed if the tap shares too little for four delays or one such copy. With nothing shared after it, the bytes are those of a silence. In a connection that began before the capture, fewer answers that are under a minute early
have the bytes of retransmissions.

**Tests.** In `crates/analyze`: `clocks::a_step_near_either_end_…`, `clocks::a_long_step_after_the_first_…`, `clocks::a_step_that_hides_…`, `clocks::a_step_that_is_corrected_…` and `unnoticed::a_clock_step_on_a_tap_that_shares_little_…`.
Those of the first connection and of the tap that shares little were seen to fail first. So were `clocks::a_step_of_under_a_minute_…` and `clocks::a_short_step_…`. `clocks::a_first_answer_that_a_retransmission_…` has the sound cases.
