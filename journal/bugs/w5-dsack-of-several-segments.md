# W5: a D-SACK for four segments counted one

**How it showed.** A receiver that merges segments reported four needless retransmissions in one block. Three counted in `lost_after_tap`.

**Cause.** D-SACKs were counted, and not what they cover.

**Fix.** `sequence/dsack.rs` counts a block in segments, as the retransmissions were. If those so far have one size that divides the block, it
takes that. Otherwise it takes the MSS or, without one, their mean size.

**Failed attempt.** A repeated SYN or FIN has no bytes, and halved the size that seemed common: one segment passed for two. The accuracy gate showed
it in a lab capture and in generated traffic. That rule no longer applies after either.

**A second attempt.** A block as large as all that was retransmitted now counts as all of it, whatever the sizes, unless a SYN was repeated or a FIN seen.

**A fault of the fix.** Fresh captures had a direction whose 17 losses after the tap all counted as spurious. A D-SACK above a hole is parsed with the end of the SACK block that holds it,
and all up to there was counted. Such a D-SACK counts one segment again, as at 0209a84, which is too few if the receiver merged several. Test: `a_dsack_above_a_hole_…`.

**Many full segments.** Its fixer found that 29 segments of 1,448 bytes counted as 28 if a short one had been resent too, as the MSS is kept rounded up. A block that is a whole number of segments
of a size that the MSS allows now counts as that many. The accuracy gate shows no count that this spoils.

**Two sizes that fit.** An independent tester of the fix found that 15 segments of 1,400 bytes counted as 14 of 1,500. Sizes that Ethernet allows now come first, which leaves 6 of that tester's 360 blocks wrong, for 22.
The rest is open: 26 of 1,400 and a short one leave the same state as 25 of 1,456 and two short ones. The exact MSS would have to be stored.

**Open: mixed sizes.** A block of short retransmissions of several sizes counts too few. The right count needs their boundaries, and the state has only their number and bytes. Four of 100, 37, 260 and 80 bytes
leave the same state as four of 397, 30, 30 and 20, and a block of 397 is three in one case and one in the other. Keeping the boundaries would change the stored format, and add memory to every direction that resends short segments.
Dividing by the mean size would count one request as several in `a_dsack_among_mixed_sizes_…`. The error is less than the number of segments in such blocks.

**A fix that was undone.** For a while `spurious_retransmissions` and `lost_after_tap` turned null if a block might hold more segments than it was counted for, with up to 100 retransmissions.
That hit 40 of 800 generated directions with spurious retransmissions, and 260 when it asked only whether a short segment was ever resent.

An independent tester of the fixes showed what it did to reports. They book a null as nothing, so all of the direction's earlier loss was taken out of the current minute. A minute in which
another connection lost 40 segments showed 0. At the 101st retransmission it all came back, as 102 for 40. The estimate had been off by 2.

Booking the estimate and exporting the null would keep the minutes right, but reports would no longer add up to the records, which `verify` and the simulator check.
A null from the D-SACK on, for good, would hide all of a long connection's later loss.

**A mark was tried too.** A record got the reason `overflow` if a block might hold more segments than were counted, unless they seemed full or of one size. That needs no new state. But it marked 108 of 3,653 records of generated carrier traffic,
in which 176 have a spurious retransmission, and 354 of 70,534 of the demo. And of 1,039 wrong counts in 4,000 made-up blocks, 128 stayed whole. So sound records would lose their bytes and RTTs, and the bug would remain.
Nothing is left to try without a new stored format.

**Tests.** `a_dsack_of_all_that_was_retransmitted_reports_every_segment`, `one_dsack_reports_all_the_segments_that_its_receiver_merged`, `a_repeated_syn_or_fin_does_not_make_a_dsack_report_more_segments`,
`a_dsack_among_mixed_sizes_…`, `a_dsack_of_mixed_sizes_leaves_earlier_loss_counted`. `a_dsack_of_many_full_segments_…` and `a_dsack_of_full_segments_is_not_taken_…` were seen to fail first.
Expected failures: `a_dsack_of_some_retransmissions_…` and `a_dsack_of_full_segments_that_two_sizes_fit_…`.
