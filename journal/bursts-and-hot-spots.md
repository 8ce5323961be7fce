# Bursts and hot spots on separate machines

The tracker's tables were measured alone. This is what happened when a whole cluster met the burst, a memory cap, four
address pairs and one 40 Gb/s connection. [full-load.md](full-load.md) describes the machines and the method.

## The burst on 32 cores

The profile is `syn-burst,established=40M` with a low packet rate, since 32 cores cannot also take 875 M packets/s. Each
established connection then sends a packet about every 2 s. That is the worst case for commits: nearly every packet
changes a connection that no other packet of the commit has changed.

| attempt | nodes | packets/s | result |
|---|---|---|---|
| 1 | 4 of 8 cores | 40 M | Fell behind from the burst's start, with half of the cores idle. Commits were 700 to 900 MB/s, second copies took 1.4 s (median) to 5 s, and three nodes were fenced as stalled. |
| 2 | 8 of 4 cores | 20 M | The nodes held, on 1.5 cores each. 12 M of 347 M records were late because the sink was set up wrongly, with every volume on one machine. |

## A quarter of the memory

Eight nodes of 4 cores each have `--memory 3626MiB`, and a cgroup with the same limit. That leaves seven of them 1.37 GB
beyond the established connections, a quarter of the 5.5 GB that the burst needs. One node is killed 25 s or more into
the burst. Until then the burst has two thirds of what it needs.

| attempt | allocator | peak resident, of 3.80 GB | result |
|---|---|---|---|
| 1 | mimalloc's defaults | 3.80 | **Six of the seven survivors were killed by the kernel**, 10 to 15 s after the failover. |
| 2 | no purge delay, no huge pages | 3.75 | Nobody died, with a failing sink that kept many files in memory. |
| 3 | the same, switched on by the node | 3.42 | Nobody died. Books exact, no record late, worst delay 28.8 s. |

The budget counted what the node had allocated, and the kernel counts what is resident. The difference, about 0.35 GB
before the kill, was freed pages that mimalloc holds for 4 s, and huge pages of which a part is in use. A failover fills
every other share of the budget at once, so that was enough.

Returning pages at once is costly: 2.5 cores a node in the burst against 1.8. So it is not a fixed setting. A thread reads
the resident size five times a second, and turns the spare memory off when less than a third of the budget, or 2 GiB, is
left. With room, the allocator now keeps pages for a minute, across commits.

## Hot spots

Four nodes, 140 live taps, 40 s, 10 M packets/s.

| profile | packets per node, M | records | worst delay | check |
|---|---|---|---|---|
| `nat` | 94.6, 94.9, 94.9, 94.7 | 13.4 M | 21.6 s | 669,993 of 669,995 sampled connections exact |
| `elephant` | 97.5, 293.1, 101.3, 100.7 | 1.83 M | 20.8 s | every connection exact |

With all traffic on four address pairs, the busiest node has 1.001 times the mean of the packets, and 1.04 times the mean
of the CPU time. The two connections that were not exact share their ports. The capture began after both handshakes, the
first had one packet left, and the second began 14 ms later with a nearby sequence number. They became one record.

The 40 Gb/s connection tripled its node's packets and added a fifth to its CPU time. No record was late or partial.
