# `report taps` put a gap during a sink outage in the wrong minute

**Found by** an independent tester of the operator's tools.

**How it showed.** The gap's minute read 0 ms, and the minute in which the sink came back 16,000 ms and 4,539 drops.

**Cause.** Health samples that cannot be written are dropped. A rise between two samples went to the later one's minute, however far apart they were.

**Fix.** If the samples cease over 20 s before a range begins or ends, its totals are null, unless the next sample shows them unchanged. A range that
covers the outage has them.

**Turned down.** Keeping the samples until the sink is back: a change of leader would still lose them, and a fast replay has none to keep.

**Cost.** One more minute is read for such a range.

**Tests.** `what_was_gained_while_no_sample_reached_the_sink_is_booked_on_no_single_minute`. Two older tests expected a definite total from samples 40
s and 20 minutes before a range. They now have a sample 10 s before it, and the same expected values.

**A tester of the fixes** found that any later run on the sink then turned a finished day's totals null. They now stay if no minute follows the last
sample's (`a_later_run_leaves_a_finished_ones_totals_as_they_were`).

It also found [a gap that went to the next minute](gap-booked-on-the-next-minute.md).
