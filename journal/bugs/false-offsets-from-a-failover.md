# A failover made `analyze` shift a sound clock

**Found by** an independent tester of the fix for [clocks that were compared only at the start](clocks-compared-only-at-the-start.md). No release had it.

**How it showed.** Two large captures on one clock shared nothing until 100 connections failed over from one tap to the other. All 24,000 records of the second tap were whole and 1.5 s early.
A scanner that repeated its probes past the other tap shifted it by 60 s. Between taps that did share traffic, a burst of retransmissions made 11,726 of 27,000 records partial, and a queue of 2.5 s did so to 9,001 of 24,000.

**Cause.** An ACK that passes one tap and is lost precedes the segment that is resent past the other. Three or four such delays counted as proof. That rule had seen only the starts, or captures with a sign of a step.
The fix applied it to all of every large capture, where a failover is far likelier than a wrong clock.

**Fix.** What 0.4.0 did not look at needs evidence that lasts. Copies do not count, as queues delay them and scanners repeat them.

- `clocks/far_ties.rs` ties two taps only if the offset explains why their starts shared nothing: those must lie apart once it is corrected. Each eighth of the common time must also show that offset on its own.
- `discord::lasting` allows a gap only between taps that are tied, and only if a quarter of the answers are impossible in eight stretches in a row. Each has at least 4 s and 16 answers.

A gap in place of the shift was no way out. The bounds of a gap are delays that agree, and unrelated taps have none, so all their records would be partial.

**Cost.** Three kinds of wrong clock go unnoticed again, as in 0.4.0. The other entry lists them. The slews, steps and offsets that were reported there are all still corrected or marked.

**Limit.** Retransmissions past another tap still pass for a wrong clock if they are much of what two taps share, and go on for that long. So do a few at the start, or beside a sign of a step, as in 0.4.0.

**Tests.** In `crates/analyze`, each seen to fail first: `clocks::what_a_failover_resends_…`, `clocks::probes_that_are_repeated_…`, `clocks::a_burst_of_retransmissions_…` and `clocks::a_long_queue_…`.
`clocks::retransmissions_past_another_tap_that_go_on_…` shows the limit as a needless gap, and is expected to fail.
