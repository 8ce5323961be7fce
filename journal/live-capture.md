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
- **Sort an index, not merge ring heads.** Several CPUs share a ring, so a ring is not quite in order. [Later](live-cores.md) each ring got its own.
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

## What the interface knows

We replayed a clean download of 52 segments and 73,000 bytes into veth and tap devices. Each of these gave a wrong
record without a mark.

| | before | now |
|---|---|---|
| GRO | 7 packets | 52 |
| GRO, and a mirror that sends each frame twice | 146,000 bytes, 50 retransmissions | 73,000 and 0 |
| two MPLS labels take frames over the MTU | 0 bytes, all a gap | partial |
| no carrier for 0.64 s | 43,800 bytes | partial |

**GRO.** Turning it off needs `CAP_NET_ADMIN`, changes the host for others, and is left behind by a crash. Splitting by
the connection's MSS needs a handshake that this tap may not see. `PACKET_VNET_HDR` gives each frame's segment size for
ten bytes of ring, and GRO merges only segments with equal headers, so the split is exact but for the times. The header does
not say whether IP IDs counted up or stood still; we assume that only zero stands still.

**Carrier.** `IFF_RUNNING` is set by a worker that runs at most once a second, so a short loss never showed. rtnetlink has
the carrier itself and a count of its changes. sysfs has both too, but for the namespace in which it was mounted.

**Drops.** Taking every rise of `rx_dropped` for a loss would be wrong. Of 100 frames sent to a veth that was being
captured, the counter rose by 0 for MPLS or PPPoE, and by 100 for either inside a VLAN tag, and for IP in two tags: the
kernel hands such a frame to the capture, finds no taker, and counts it. On a carrier's mirror every record would be partial.
Ignoring the counter loses the MTU case, which is counted nowhere else. Binding a socket to each such protocol would stop
the counting, but lengthens a list that the kernel walks for every frame. So each rise is set against the captured frames
of that kind from the same 5 ms, and the watermark waits for the answer.

Not tested: the counters of a real card.

## Ingress hooks

Setting rises against tagged frames was not enough. With a tc or nftables ingress hook, the kernel hands a frame to the capture
before the hook, has no taker left afterwards, and counts it: 100 untagged LLDP frames were "lost 100".

| option | |
|---|---|
| set every captured frame that is not IP against the counter | without a hook, captured MPLS frames would hide those that are over the MTU |
| ask whether there is a hook | three kinds (tc, tcx, nftables), and listing some needs `CAP_NET_ADMIN` |
| **bind a socket that keeps nothing to each protocol that is seen** | the kernel has a taker, and counts only real losses |

Only the last was built. We had turned it down above for the length of the kernel's list, but the list needs only the protocols on
this link, and is cut off at 32. Rises are still set against a protocol's first frames, which come before its socket. The rule about
VLAN tags is gone. In the test, 300 LLDP, MPLS and LLC frames behind a tc filter make no gap, and 5 long MPLS frames among them do.

## What real cards tell

From the drivers' source; we have no such card.

| | ixgbe | mlx5 |
|---|---|---|
| drop counters | copied from the card by a service task, whose timer is `HZ * 2` | refreshed in the background: on an event from the firmware, or else after each reading, "for next time". We found no 2 s timer, and no bound |
| segment size under LRO | `ixgbe_set_rsc_gso_size`: payload over count, rounded up | `mlx5e_build_rx_skb`: the same, and older kernels count the headers in |

**Late counters.** A gap that is declared when the counter rises begins up to 2 s after the loss. Dating it back is not enough, because
the shards have closed records meanwhile ([the same problem](dark-mirrors.md#what-the-watermark-may-pass) as with a dark mirror). Holding
frames in the rings for 2.5 s would take gigabytes. Sealed batches take 10 bytes a packet, so those wait, and a rise marks all that are
waiting. Only interfaces without a software kind, bonds and teams pay that. Asking ethtool for statistics every round might make
drivers fetch them at once, but we could not have measured what that costs on a card.

**LRO.** A mean size cuts segments at the wrong places, so another tap's copies would not match. Turning LRO off has the faults named
for GRO above, and refusing to start would stop taps that ran before. A round with merged frames is a gap while the flag is on, and the
log names the command. No software interface here takes the flag, so only "off" is tested.

**Pipes.** tcpdump tells its drops on standard error when it ends, so behind it `capture_drops` was 0 with 85% lost. It is now null, and
the manual no longer suggests the pipe. Making all its records partial would leave the pipe with no use.

## Rings that stayed out of use

We assumed that a full ring always spills into the others. A reading of the kernel's `fanout_demux_rollover` showed that
it marks a nearly full ring and passes it over until the socket is polled, and we never polled. With one sending CPU and
four rings, a first stall kept 22,047 frames and a second only 6,889. The losses were declared as gaps, so no record was
wrong. Each ring is now polled, without waiting, when it gives blocks back.

## The rings, at 2a82eec

| | |
|---|---|
| buffer | 256 MiB of kernel memory in four `AF_PACKET` v3 rings. Each receiving CPU writes to one, and a full ring spills into the others |
| bytes copied | 134 of plain TCP, 512 of anything else |
| order | the rings are merged by timestamp. A frame that reaches its ring more than 20 ms after its timestamp may be restamped |
| delay | about 20 ms on a quiet interface, and up to about 50 ms on a lightly loaded one |
