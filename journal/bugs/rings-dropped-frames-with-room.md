# The rings dropped frames although they had room

**Found by.** A model's measurements of a paused agent. It was a known issue of 0.7.0.

**How it showed.** If one core received all frames, the first was lost when the rings were a quarter full. It was a gap.

**Cause.** Each CPU filled one ring. The kernel can drop frames in a ring's last quarter.

**Fix.** All rings fill evenly. [One ring, and `TPACKET_V2`](../live-cores.md#the-cure), were measured too.

**Tests.** `frames_that_spill_from_a_full_ring_into_the_next_are_all_kept`. `the_default_rings_hold_800_000_frames_of_any_kind` now allows no loss, and `a_flows_frames_keep_their_order_across_the_rings` is the sound case.

**Cost.** The receiving cores took 17 to 25% fewer frames a second, in three noisy runs.
