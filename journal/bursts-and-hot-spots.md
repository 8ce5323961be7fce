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
| 3 | the same, at 2fb15c5 | 20 M | **Held.** Worst delay 23.4 s, and nothing late, partial or evicted. |

The third attempt ran for 100 s with the whole burst of 60 s, across three sites. It held 40.1 M established and 91.2 M
half-open connections in 19.3 GB of tables, with at most 3.4 GB resident on a node. The taps' 2,455,967,896 packets equal
the ledger's and the sum over all 347 M records, and all 1,733,563 sampled connections are exact. Commits were 0.5 GB/s
before the burst and 0.92 GB/s in it, and this sparse traffic costs 26 B a packet on the wire.

"4 cores" means a process confined to four of a machine's eight. It used two of them, and the network tunnel ran beside it.
Eight small nodes do better than four large ones because each brings a network link.

## A quarter of the memory

Eight nodes of 4 cores each have `--memory 3626MiB`, and a cgroup with the same limit. That leaves seven of them 1.37 GB
beyond the established connections, a quarter of the 5.5 GB that the burst needs. One node is killed 25 s or more into
the burst. Until then the burst has two thirds of what it needs.

| attempt | allocator | peak resident, of 3.80 GB | result |
|---|---|---|---|
| 1 | mimalloc's defaults | 3.80 | **Six of the seven survivors were killed by the kernel**, 10 to 15 s after the failover. |
| 2 | no purge delay, no huge pages | 3.75 | Nobody died, with a failing sink that kept many files in memory. |
| 3 | the same, switched on by the node | 3.42 | Nobody died. Books exact, no record late, worst delay 28.8 s. |

The budget then got its present shares, with six commits reserved where there were four. All these runs had the whole
burst of 60 s. Without a kill, the budget leaves eight nodes the quarter.

| budget and cap | kill | peak resident | worst delay | result |
|---|---|---|---|---|
| 3.69 GB | no | 2.55 GB | | Among 152 machines, where a node took in only 160 MB/s. It fell behind and was stopped. |
| 3.69 GB | no | 2.50 GB | 23.3 s | 286 M of 346 M records evicted, none late. |
| 4.22 GB | yes | 3.11 GB | 33.6 s | 290 M evicted. A node trailed, and 4,754 records were late. |
| 4.22 GB | yes | 3.26 GB | 35.7 s | 284 M evicted. A node trailed, on a machine with up to 2.8 cores stolen, and 7,969 were late. |

No node died or passed its budget. In the three that finished, the taps' packets equal the ledger's and the sum over all
records, and every one of 1.7 M sampled connections is exact or in pieces that add up.

I sorted the samples of the second and fourth by kind. Every evicted record was `unanswered`, `half_open` or `refused`, and
none carried data. Each had 2,451 connections with a handshake and data, all `complete` or `inferred` and none evicted. Two
of the second run's were marked `after_eviction`.

**With the kill, the deadline was kept in one of the three runs that finished with a sound sink.** Seven nodes of 4 cores
have little to spare while they load, evict and catch up at once. Whether the smaller credit of the later code plays a part
was not tested.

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
