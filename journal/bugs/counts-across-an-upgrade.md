# Connections that were open in an upgrade got wrong counts

**Found by** an outside check by a model, as a suspicion. Another model reproduced it.

**How it showed.** 0.6.0's analysis stored each generated connection after each of its packets, and today's went on from there. With clocks 250 ms off, 220 of 15,816 keys had a cut whose counts lay outside both releases'. One link lost 7 for 4. The 57 packets for 27 were not seen again.

**Cause.** Three things that old states lack were taken as known. With no list of retransmissions between taps, a later tap's copy was credited to the first again. That holds for 0.7.0's states too. A trailing tap got the leader's timestamp, so its packets seemed old. And a D-SACK found no repeat to match.

**Fix.** The first two are now unknown. That left 195 keys, none off by more than two in all, and those that were looked at lacked a spurious retransmission. The third is open. An attempt to mark such records, by calling the earlier repeats forgotten, marked none and was taken out. `a_dsack_after_an_upgrade_finds_a_repeat_from_before_it` is its expected failure. The second cause has no test.

**Test.** `a_retransmission_that_is_between_two_taps_in_an_upgrade_counts_once`.
