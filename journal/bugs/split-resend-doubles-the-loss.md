# A lost segment that was resent in two parts counted as two losses

**Found by.** A tester, which is a model that wrote none of the code, in release 0.7.0.

**How it showed.** Real Linux sent both ways at once through a link that dropped 125 segments. `report links` had 155.

**Cause.** A sender with SACK blocks to send has less room, so it resends a segment in two parts. Each counted as a repeat, and loss is taken from repeats.

**Fix.** A retransmission is a *rest* if it directly follows a nearly full one, is whole words long, and both together make a full segment. It counts as a retransmission, and neither as lost nor as spurious.

**Test.** `a_segment_that_is_resent_in_two_parts_is_one_loss` and `a_full_segment_and_a_short_one_are_two` in tcp's `recuts.rs`, at one tap, split and in series, with and without IP IDs and timestamps.

**Cost.** One counter, and a stream that has a rest keeps its larger form. The MSS is kept to 100 bytes, so under an MSS below 1,460 a short last segment that was lost with its predecessor can pass for a rest.
So the newest bytes count as a rest only in a stream that has had one. A first rule asked only that both fit into a segment. It failed the accuracy gate, whose senders write segments of any length (`lost_after_tap` 25 off for 22).

**Still open.** If a stream's first rest is its newest bytes, it counts as one more loss. The cure is to keep the length of the sender's longest segment.
The expected failure is `a_streams_first_rest_is_no_loss_also_if_nothing_follows_it`.

**A slip.** A tester, a model, showed that cost with real Linux: IPv6 messages of 1,440 bytes go as 1,428 and 12, and 200 lost packets counted as 100. Now nothing is the rest of a segment that has no IP ID and IPv6's
full size on Ethernet. The test is `a_full_ipv6_segment_and_a_short_one_are_two_also_if_more_follow`. An IPv4 sender without IP IDs that cuts a segment to just that size has a loss too many, as in 0.7.0.

That mended only the commonest MSS, since any two lengths passed whose sum was within the rounded one. So there must also be a sign that the sender has less room. Either the rest carries SACK blocks, or both parts exactly fill an Ethernet frame and the first alone does not.
The tests are `a_full_segment_under_a_lowered_mss_and_a_short_one_are_two_also_if_more_follow` and `a_full_segment_and_a_short_one_are_two_also_under_a_lower_mss_and_before_more_data`. The cost: under any other MSS, a rest without SACK blocks counts as a loss, as in 0.7.0.

**Still open.** Under an MSS of 1,404 to 1,456, a tail that would exactly fill the frame still passes for a rest. The cure is again the sender's longest segment.
The expected failure is `a_full_segment_and_a_short_one_are_two_also_if_together_they_would_fill_an_ethernet_frame`.
By reading, so does a tail with SACK blocks under a lowered MSS, if its first transmission had them too.
