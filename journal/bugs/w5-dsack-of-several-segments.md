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

**Mixed sizes.** Its fixer found that a block of short retransmissions counted too few, and so could one of many full ones, as the MSS is kept rounded up. The right count needs
their boundaries, and the state has only their number and bytes. `spurious_retransmissions` and `lost_after_tap` are now null if a block may hold more segments than it was counted for.
That takes more unreported retransmissions than that count, and either a block so long that the rounding may cost a segment, or a short retransmission that another followed within 2 ms.

Asking only whether a short segment was ever resent failed: in generated traffic, 260 of the 800 directions with spurious retransmissions became null.

**Open.** With over 100 retransmissions the estimate stands. A null would make reports take all the direction's earlier loss back from one minute, which hides that of others.
`a_dsack_of_mixed_sizes_…_among_over_100_retransmissions` is expected to fail.

**Cost.** Two bits, stored like those for [IP IDs](random-ip-ids.md). About 40 of those 800 directions are null, though that traffic has no merged blocks. The gate's errors fall as much as
those directions had, which is no gain.

**Tests.** `a_dsack_of_all_that_was_retransmitted_reports_every_segment`, `one_dsack_reports_all_the_segments_that_its_receiver_merged`, `a_repeated_syn_or_fin_does_not_make_a_dsack_report_more_segments`,
`a_dsack_of_some_retransmissions_of_mixed_sizes_…`, `a_dsack_of_many_full_segments_…`, `a_dsack_among_mixed_sizes_…`.
