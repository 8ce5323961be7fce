# A ring slot that the kernel left unwritten counted an old packet again

**Who found it.** An outside check by a model that wrote none of the code.

**How it showed.** A guest on the captured port left the fragmentation of its datagrams to the host. 28,000 packets gave 28,156 sightings.

**Cause.** `tpacket_rcv` takes a slot before it describes the frame's offload, and drops the frame if it cannot. The reader trusted every slot, also its stale offsets, in unsafe code.

**Fix.** The kernel resets a slot's status when it takes it (`prb_fill_vlan_info`), and sets `TP_STATUS_USER` only once it has written the frame. A slot without that bit is skipped; the kernel counts the drop, so it is a gap. Slots are now read in safe code, within their block's bytes.

**Test.** `a_slot_that_the_kernel_leaves_unwritten_gives_no_frame`.

**Cost.** A few bounds checks for each frame, not measured.
