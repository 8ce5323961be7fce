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

**Open.** Otherwise, a block of retransmissions of mixed sizes still counts too few if they are small, and can if over 28 are full, as the MSS is kept rounded up.
This is a bug and no estimate's error, since the tap saw each segment. The right count needs their boundaries, and the state has only their number and bytes. To it,
such a block looks like one segment, so a null would also hit every ordinary D-SACK after retransmissions of two sizes. Dividing by the mean size would count one large segment as several.
`a_dsack_of_some_retransmissions_of_mixed_sizes_…` is expected to fail.

**Cost.** None in state.

**Tests.** `a_dsack_of_all_that_was_retransmitted_reports_every_segment`, `one_dsack_reports_all_the_segments_that_its_receiver_merged`, `a_repeated_syn_or_fin_does_not_make_a_dsack_report_more_segments`.
