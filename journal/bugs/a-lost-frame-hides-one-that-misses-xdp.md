# A frame that was lost behind the gate hid one that missed it

**Found by** the model that built [capture through XDP](../capture-through-xdp.md#what-failed), by reasoning. No run has shown it.

**How it showed.** It would be a few frames from `tc mirred ingress` that are neither captured nor a gap, within 200 to 400 rounds of a loss.

**Cause.** Such frames show as more arrivals than the gate has passed. A passed frame that was lost counted as still on its way, so one of them could arrive in its place.

**Fix.** A loss behind the gate is a full backlog or a failed allocation, which a counter shows. After a round with a loss, any arrival in place of a frame that was then due is a gap. Only an excess over all that were passed still changes the path.

**Test.** `frames_that_miss_the_gate_just_after_a_loss_behind_it_are_a_gap_and_sound_ones_are_none`, of the logic alone.

**Cost.** While frames go on to the host, the gap of a loss can last a few rounds longer.
