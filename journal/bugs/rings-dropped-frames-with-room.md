# The rings dropped frames although they had room

**Found by.** A model's measurements of a paused agent. It was a known issue of 0.7.0.

**How it showed.** If one core received all frames, the first was lost when the rings were a quarter full. It was a gap.

**Cause.** Each CPU filled one ring. The kernel can drop frames in a ring's last quarter.

**Fix.** The flows are spread over all rings. [One ring, and `TPACKET_V2`](../live-cores.md#the-cure), were measured too.

**Tests.** `frames_that_spill_from_a_full_ring_into_the_next_are_all_kept`. `the_default_rings_hold_800_000_frames_of_any_kind` now allows no loss.

**Cost.** The receiving cores took 21 to 35% fewer frames a second, in three noisy runs.

## The first fix reordered frames
**Found by** a tester of the fix, a model. Behind a `tc` mirror, 2,745 of 4,960 flawless packets were `reordered`, in whole records.

**Cause.** That fix spread frames at random, so only their timestamps ordered them. The segments of a frame that the kernel splits late all have one timestamp, and so do frames that are restamped.

**Fix.** A flow keeps to one ring.

A model later read that a flow which spills is in two rings again, and showed it with a test. Equal timestamps in several rings are now put in the order of their sequence numbers, if all are pieces of one direction (`live/ties.rs`).
The first test had used the host's own TCP, whose pieces each get their own time on the kernel that we ran. `a_flows_frames_keep_their_order_if_their_timestamps_are_equal_also_while_it_spills` replaces it, and asserts that they do not.

## One large flow
One very large flow still filled its ring first, and small flows then lost frames in it. The rings are now `TPACKET_V2`, which has a slot for each frame and no blocks to close.
`small_flows_lose_no_frame_in_a_ring_that_a_large_one_has_filled` was an expected failure.

**A hazard of version 2.** In the source of released kernels, `tpacket_rcv` keeps a slot reserved if it cannot describe the frame's offload, so the ring drops all that follows.
The agent therefore opens the interface again if an empty ring drops frames in two rounds, and that time is a gap. The kernel that we ran does not jam.
So `a_slot_that_the_kernel_leaves_unwritten_gives_no_frame` shows only that the symptom is noticed, and `a_jammed_ring_is_opened_again_with_a_gap_and_nothing_counts_twice` what the agent then does.

**Left.** The kernel chooses a ring before it takes that ring's lock, so two cores can both count on its last slot. With four senders in the first test, 2 of 100 tries lost one frame each. We read that cause, and did not trace it.
Filling one ring after another would avoid it, but all cores then share one lock, which [halved their rate](../live-cores.md#frames-lost-in-rings-that-have-room). A busy tap would lose frames without any pause.

`two_cores_that_race_for_a_rings_last_slot_lose_no_frame` repeats the try until it loses one. It depends on luck, so it runs only on request.

**A cure to time.** With `PACKET_FANOUT_CPU` and a ring for each CPU, no two can count on the same last slot, since others spill only into a ring that has a quarter free.
On four cores that lost nothing in 600 tries, where the hash lost a frame in the 2nd, 11th and 29th. It is not in the product: a tap would have dozens of rings in place of four, each with its own set-up and its own system calls in every round, and that was not timed.

| Other cures | Why not |
|---|---|
| A ring for each core, so that only one core writes its last quarter | The kernel takes long over each ring. A script opened 4 in 0.13 s and closed them in 0.28 s, and 32 in 1.05 s and 1.94 s. A killed agent closes them one by one, so each restart would lose seconds of frames, to save one |
| Frames at random, without spilling | All rings fill together, but frames that are restamped lose their order, which is an unmarked error. Not built again |

**Cost.** Plain TCP takes as much room as other frames: 608 bytes, for 160 to 232 in version 3. So the default is 1 GiB. Three quarters of that hold 1.3 M frames, and 0.7.0's 256 MiB held at most 1.29 M of two segments to each ACK, by calculation.
