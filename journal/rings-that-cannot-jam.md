# Rings that cannot jam, and drops below an interface

## Segment sizes
`PACKET_VNET_HDR` gave each merged frame's segment size. But `tpacket_rcv` takes a slot before it fills that header, and keeps the slot if the offload has no description, as for a guest's unfragmented UDP.
The ring then drops all that follows. 0.8.0 opened the interface again. The kernel that we ran only drops that frame, which looked the same: in a run with 200 such frames the agent reopened ten times, and 134 of 3,500 connections had no record.

| Option | Verdict, by the kernel's source |
|---|---|
| Classic BPF sends only plain TCP to rings with the header | Merged TCP in tunnels loses its size, and classic BPF cannot see a frame's kind of offload |
| A socket without a ring for merged frames | It holds whole frames against a small limit, so a short pause loses them |
| eBPF puts the size in the number of bytes kept | That has 9 bits, and a size has 16 |
| A shared table by the frame's hash | Collisions in a backlog would be gaps |
| **eBPF marks the frame by the bytes kept, and writes its hash and size to a ring buffer** | A lost note is noticed, and is a gap |

It costs `CAP_BPF`, Linux 5.11, and a sixteenth more memory. Going on without the capability would give a second path, with wrong counts wherever GRO is on. The filter's speed was not measured, and only one kernel was tried.
The filter cannot see the kind of offload either. A tunnel's merged datagrams are told from its merged TCP by the inner length, which exceeds the size only for TCP.

A race for a full ring's last slot still drops a frame. That is a marked loss at full capacity, and is now a limit in the manual.

## Drops below
Linux counts a drop only where it happens. The agent follows `IFLA_LINK` and a bridge's ports, also into other namespaces. A card also counts as dropped each frame whose protocol has no handler, such as LLDP under a bridge.
So a socket on each lower interface shows those frames, and their protocols get [handlers](live-capture.md) there too. VLAN interfaces take the same path, and were not run: our kernel has none.

`netlink-packet-route` was not taken. It decodes every attribute of every kind of interface, 200 times a second, and one that it cannot decode would end the capture. The present reader needed two more attributes.
