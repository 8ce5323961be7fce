# A watermark for live capture

## Problem
A tap must promise that no earlier frame will come, also on a quiet interface. `TPACKET_V3` hides frames in an
unfinished block until it fills or a timer retires it, and with fanout there is one such block for each ring.

## Choices
- **The watermark comes from the rings.** "Now minus twice the retire timeout" is wrong whenever the timer is late, as in
  a paused virtual machine. The unfinished block's frame count is readable: if it is zero the ring is covered up to
  now, and otherwise only up to its last finished block. 20 ms are taken off for frames between their timestamp and
  their ring.
- **The clock is read before the drop counters.** Every loss before the watermark is then declared before the
  watermark passes it. The gap starts at the last watermark, which errs on the side of `partial`.
- **Sort an index, not merge ring heads.** Several CPUs share a ring, so a ring is not quite in order.
- **Rings are read every 5 ms.** poll(2) reports a ring readable for as long as the reader holds its latest block, and
  the merge holds blocks. An idle tap costs 0.4% of a core.
- **Sockets start with a filter that keeps nothing.** Between `bind` and joining the fanout group each would get its own
  copy of every frame.

## Measured
`live_speed` on one end of a veth pair, with four senders of 800-byte TCP frames at 2 to 4 M frames/s in all, on a
loaded shared machine. The figure is the reader's CPU, parsing included. The kernel's copy into the ring runs on the
receiving CPUs and is not in it.

| | ns a frame |
|---|---|
| first version | 92, 94, 98 |
| prefetching in the header walk and ahead of the parser | 50, 58 |

The first version's time was cache misses: other CPUs wrote the frames, and each header must be read to find the next. No
run dropped or restamped a frame. In the one run where the senders' total was kept, both counts were 12,240,768.

Not tested: a real network card, and a step of the system clock.

## Rings that stayed out of use

We assumed that a full ring always spills into the others. A reading of the kernel's `fanout_demux_rollover` showed that
it marks a nearly full ring and passes it over until the socket is polled, and we never polled. With one sending CPU and
four rings, a first stall kept 22,047 frames and a second only 6,889. The losses were declared as gaps, so no record was
wrong. Each ring is now polled, without waiting, when it gives blocks back.
