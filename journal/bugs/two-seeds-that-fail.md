# Two of 12,000 new seeds failed

**Found by** a run of the simulator. Both were bugs of the product. Their tests were expected to fail, and pass with only that mark removed.

## 2651789: ACKs that were between two taps as the capture began
**How it showed.** All taps were cut off for 46 s, and the reports reached their count of the earlier packets only after the cut.

**Wrong guess.** That the check was wrong, or that something waited. Nothing was late: 15 packets were never counted, and the cut only kept later ones from making up the number.

**Cause.** A connection was picked up midway, at two taps in series 11 ms apart. The second showed 54 ACKs, of which 15 had passed the first before the capture began.
Once the taps were found to be in series, every ACK that had trailed was taken for a copy, and `packets` was 39.

**Fix.** A tap then has no more copies, past and to come, than packets were counted elsewhere (`vantages/series_score.rs`).

**Tests.** `acks_that_only_the_second_tap_in_series_shows_at_the_start_are_no_copies`, which counted 25 of 40 without the fix, and `packets_from_before_a_cut_of_all_taps_are_in_the_reports_on_time`.

## 3650108: a restarted node dated deadlines by its own clock
**How it showed.** A lone node's clock had stepped by two minutes. After its restart, `status` gave a worst delay of 9.1 s where it was 10.5 s.

**Cause.** A node voted on the time four times a second. Its first commit came between hearing the taps and the next vote, so its deadlines began by the node's own clock, and ended by the right one.
That file's delay read as 0. A clock that is behind errs the other way: an independent tester of the core restarted a node with its clock an hour behind, and had 344 punctual records counted as late. That run now counts none.

**Fix.** A node also votes as soon as it hears a tap's clock, which comes before that tap's slices. In its first 3 s, no earlier vote decides a tie.

**Test.** `the_worst_delay_is_right_after_a_lone_nodes_clock_has_stepped`.

**Cost** of both: none that was measured.
