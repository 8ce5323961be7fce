# Connections that were open in an upgrade got wrong counts

**Found by** an outside check by a model, as a suspicion. Another model reproduced it.

**How it showed.** 0.6.0's analysis stored each generated connection after each of its packets, and today's went on from there. With clocks 250 ms off, 220 of 15,816 keys had a cut whose counts lay outside both releases'. One link lost 7 for 4. The 57 packets for 27 were not seen again.

**Cause.** Three things that old states lack were taken as known. With no list of retransmissions between taps, a later tap's copy was credited to the first again. That holds for 0.7.0's states too. A trailing tap got the leader's timestamp, so its packets seemed old. And a D-SACK found no repeat to match.

**Fix.** The first two are now unknown. That left 195 keys, none off by more than two in all, and those that were looked at lacked a spurious retransmission. For the third, a first attempt to mark such records marked none, since an empty list of repeats forgets that it has forgotten any.
A state of 0.6.0 or earlier now keeps the number of its unreported repeats and where its stream stood. A D-SACK of earlier bytes takes one of them, as it did in those releases. The second cause has no test.

**Test.** `a_retransmission_that_is_between_two_taps_in_an_upgrade_counts_once`, `a_dsack_after_an_upgrade_finds_a_repeat_from_before_it`.
