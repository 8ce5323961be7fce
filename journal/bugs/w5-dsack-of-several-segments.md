# W5: a D-SACK for four segments counted one

**How it showed.** A receiver that merges segments reported four needless retransmissions in one block. Three counted in `lost_after_tap`.

**Cause.** D-SACKs were counted, and not what they cover.

**Fix.** `sequence/dsack.rs` counts a block in segments, as the retransmissions were. If those so far have one size that divides the block, it
takes that. Otherwise it takes the MSS or, without one, their mean size.

**Failed attempt.** A repeated SYN or FIN has no bytes, and halved the size that seemed common: one segment passed for two. The accuracy gate showed
it in a lab capture and in generated traffic. That rule no longer applies after either.

**What is left.** A block of small segments of mixed sizes still counts too few, and so can one of over 28 full ones, as the MSS is kept rounded up.

**Cost.** None in state.

**Tests.** `one_dsack_reports_all_the_segments_that_its_receiver_merged`, `a_repeated_syn_or_fin_does_not_make_a_dsack_report_more_segments`.
