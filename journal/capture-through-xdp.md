# Capture through XDP

## Problem
`bench` left capture out. Through a veth, the kernel spent 1,300 to 2,400 ns on each frame for the packet rings, and all the rest took about 400. A full tap would have needed nine cores.

## How frames reach the agent
A prototype compared the ways, on four virtual Zen 5 cores under a load average of 46 to 305. These are three runs each, in ns a frame, by perf's samples of the softirq.

| | kernel | trivial reader |
|---|---|---|
| packet rings | 2,349, 1,265, 2,367 | |
| **XDP copies headers into a mapped array** | 71, 85, 87 | 20, 20, 24 |
| the same, copying by helper | 105, 114, 115 | 23, 21, 22 |
| that, without reading the clock | 55, 65, 57 | 18, 30, 20 |
| `bpf_ringbuf` | 300, 392, 355 | 22, 36, 28 |
| AF_XDP in copy mode, with no timestamp | 425, 524, 551 | 27, 37, 44 |
| the same, cut to headers | 266, 488, 546 | 14, 45, 44 |

Our kernel refuses `bpf_xdp_adjust_meta`, so AF_XDP had no stamps, and `BPF_PROG_TEST_RUN` with live frames, so the sender is a socket. Zero-copy AF_XDP needs a card, and holds 2 KiB a frame.
The programs are assembled in Rust, by the assembler that the rings' filter had. `aya` would need a second toolchain for them, `libbpf-rs` needs C, and `xdpilone` is under the EUPL. No helper is one that only GPL programs may call, which rules out cards' own timestamps.

## What changed after the prototype
[Its patch](experiments/xdp-ring-per-queue.patch) applies to 167ff947. The options that lost here were reasoned, not built, unless they have numbers.

| Question | Chosen | Not chosen |
|---|---|---|
| Memory | A chain of 64 KiB chunks for each CPU, from one pool | A ring for each queue. ERSPAN hashes to one queue, which would get a 64th of the memory, and a new queue would have none |
| Watermark | A CPU says that it is busy before it reads the clock. The rings' 20 ms of margin cover its store buffer | Updating a map of maps waits for all running programs: 0.7 ms, at worst 11, in a thread of its own |
| Takeover | One *gate* in the driver stamps each frame, and jumps to each agent's own *recorder*. Agents pass its descriptors on over abstract sockets | Shared rings tie two releases to one layout. Swapping programs restarts bnxt's queues. A pinned link, or one attached by netlink, outlives `kill -9` |
| Other captures | The gate drops only under a lease of 2 s, renewed while nobody else has asked for promiscuous mode | An option for tcpdump is forgotten, and does nothing for a stopped agent's successor. `/proc/net/packet` would count lldpd, which wants no mirror |
| Upgrade from 0.8.0 | The successor stays on the rings until it has a gap anyway | Attaching beside the old agent restarts the card's queues, which that one may not notice. Their stamps would differ too |
| Frames that pass | They are recorded too, and a small ring has only what the host sends | Leaving them to the rings needs full-size rings beside the pool |
| How much to keep | Exactly the headers, where the parser has only one reading. A test changes 200,000 frames at random and compares | 512 B of all that is not plain |
| Tunnels to the host | They end in XDP if both ends are named and no socket listens | Dropping by port alone broke the host's NAT on that port, as a model that tested it found |

## What failed
**Frames can miss XDP.** `tc mirred ingress` puts them straight into the stack, where only the host's own were expected. The first check took another host's frame at the socket, during a lease, as proof. A model that tested it ran tcpdump meanwhile, and lost 28,010 frames unmarked.
Now one socket counts all arrivals and the gate all that it passes. The excess is a gap, and the agent changes to the rings. A frame that is lost between the two hides one that misses the gate, until it is written off after 200 to 400 rounds. [That is a gap now](bugs/a-lost-frame-hides-one-that-misses-xdp.md).

**A veth counts a full queue only at its sender**, once it has a program. The agent reads that end's `tx_dropped`.

## Speed
The floor is the clock, 25 to 45 ns here by how busy the core's other thread is, and about 250 instructions. Without `CAP_PERFMON`, which the unit does not grant, the verifier forbids variable offsets into a frame and fences stack stores.
So the recorder branches on each header's length, and uses no stack. That still costs 77 ns against 66, by perf.

| Change | Effect, by perf unless it says otherwise |
|---|---|
| Remember for 1 ms that no socket listens | VXLAN to the host: 45 ns of look-ups became under 1 |
| Compare ports, instead of a table of 64 KiB | VXLAN's recorder: 66 to 44 ns |
| Skip the jumps to empty seats, and keep fewer counters | The recorder: 60 to 52 ns, in runs whose clock took 45 and 43 |
| The monotonic clock instead of TAI, with the offset from the coarse clocks | 1 ns here. TAI's own function had 9 on an EPYC with Safe RET |
| Ask for a link without IPv6's counters | Their sum over all CPUs was the largest part of a round's 30 ns a packet on that EPYC. Not timed again |
| [Take plain TCP's length from IP](experiments/xdp-stated-length.patch), on 7522e8cf | Left out. The helper has 2 to 3 ns, and padded frames would get wrong lengths |
| Test only 10 of the 24 EtherTypes under most labels | Nothing, in three alternating runs |
| Touch a new chunk at once, reuse the oldest first, other prefetch distances | Nothing, on the EPYC |

`bench --wire` at 400,000 frames a second gave these, in ns a frame, for 7522e8cf without `CAP_PERFMON`. The runs alternate, on four cores at a load average of 100 with under 0.1% steal.

| | 0.8.0 | XDP | ratio of medians |
|---|---|---|--:|
| plain | 1,180, 1,178, 847 | 138, 155, 98 | 8.5 |
| VLAN | 1,128, 1,059, 1,021 | 157, 127, 131 | 8.1 |
| MPLS | 898, 1,167, 980 | 169, 147, 124 | 6.7 |
| GTP-U | 979, 1,082, 1,037 | 168, 158, 180 | 6.2 |
| ERSPAN | 1,738, 1,391, 2,034 | 143, 103, 151 | 12.2 |
| VXLAN | 2,019, 1,524, 1,844 | 155, 139, 119 | 13.3 |

As root, in three more runs of each, the first four ratios were 9.1, 8.8, 6.8 and 7.2. So only the tunnels that end at the host reach the aim of a tenth. Of what is left, a third is the clock, and about a tenth the jump from gate to recorder, which one fused program would save for a port's first agent only.
Behind the capture, the agent takes 125 ns for a plain frame, but 443 for VXLAN to the host and 636 for ERSPAN. That is the feed's watch on each source, and the mirror's order.

Twenty takeovers at 300,000 frames a second counted each of 9,962,782 frames once, and none of 34,808 records was partial. The rings did the same at half that rate.

## Cards
None was tried. This is from Linux 6.12's source.

| Driver | |
|---|---|
| mlx5, i40e, ixgbe, bnxt | They restart their queues when a program comes or goes. mlx5, ixgbe and bnxt refuse LRO beside it, or turn it off |
| mlx5, ice, i40e, bnxt | They declare XDP for frames in several buffers. ixgbe refuses an MTU over its buffer |
| those, mlx4, igb, igc | Their `rx_dropped` and `rx_missed_errors` have no frames that end in XDP |
| ena, virtio_net | Their `rx_dropped` has. So `auto` leaves them, and all that were not read, to the rings |

No test steps the clock, since ours is shared. On `PREEMPT_RT`, two runs of a program may overlap on one CPU, so XDP is refused there.
