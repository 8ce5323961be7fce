# The rings dropped frames although they had room

**Found by.** A model's measurements of a paused agent. It was a known issue of 0.7.0.

**How it showed.** If one core received all frames, the first was lost when the rings were a quarter full. It was a gap.

**Cause.** Each CPU filled one ring. The kernel can drop frames in a ring's last quarter.

**Fix.** The flows are spread over all rings. [One ring, and `TPACKET_V2`](../live-cores.md#the-cure), were measured too.

**Tests.** `frames_that_spill_from_a_full_ring_into_the_next_are_all_kept`. `the_default_rings_hold_800_000_frames_of_any_kind` now allows no loss.

**Left.** One very large flow still fills its ring first: `small_flows_lose_no_frame_in_a_ring_that_a_large_one_has_filled`.

**Cost.** The receiving cores took 21 to 35% fewer frames a second, in three noisy runs.

## The first fix reordered frames
**Found by** a tester of the fix, a model. Behind a `tc` mirror, 2,745 of 4,960 flawless packets were `reordered`, in whole records.

**Cause.** That fix spread frames at random, so only their timestamps ordered them. The segments of a frame that the kernel splits late all have one timestamp, and so do frames that are restamped.

**Fix.** A flow keeps to one ring. The test is `a_flows_frames_keep_their_order_if_their_timestamps_are_equal`.
