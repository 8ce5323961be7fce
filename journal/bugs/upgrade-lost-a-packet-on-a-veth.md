# An upgrade could lose a packet on a veth, unmarked

**Found by.** The model that [narrowed the slack](takeovers-counted-movable-frames-twice.md#the-fix-made-an-upgrade-a-gap) to 5 µs. It was worked out from a sample, and never seen.

**Cause.** The successor guessed by how much later its predecessor had stamped a frame.

**Fix.** It measures a bound. Until every shard has met it, it also has sockets that are bound to IPv4 and IPv6, which the kernel serves after all captures. A frame without a bound gets 0.5 s.
A pipe has no bounds, so there only the frames that are addressed to a software interface now count as movable.

**No seam with 0.7.0 can be exact.** Take a frame that the successor stamps 1 µs before the line, and the later socket 2 µs after it. In one history the predecessor reads the clock before the line, and in the other after it.
The successor sees the same in both, and the new nodes cannot hear the old agent. The same holds for ERSPAN III: the old agent may have seen one faster frame before its successor began, and then takes more off every delay.
So such a line stays a gap. Only the old agent's word could settle it, which would take its protocol in the new nodes.

**Tests.** `an_upgrade_is_a_gap_if_the_predecessor_stamped_a_frame_much_later`, and on the real kernel `a_successor_knows_by_how_much_an_older_capture_may_have_stamped_a_frame_later`.

**Cost.** While a successor waits on a software interface, 16 MiB of rings, and one more copy of each frame's headers.
