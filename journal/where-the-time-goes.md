# Where the time goes at full load

**Question.** At 875 M packets a second on 21 nodes, how long does each phase of a batch take on each machine, and do the nodes compute, send or wait meanwhile?
One machine of 32 cores carries about a twentieth of that load, and has no round trips, links or slow neighbours. So this takes 21 nodes of 8 cores, and machines to generate 140 full taps.

## The runs

78 virtual Zen 3 machines of 8 cores, in seven sites 10 to 40 ms apart: 21 nodes with `--memory 8GiB`, 56 for the taps and the sink, and a watcher.
[`scripts/load`](../scripts/load/README.md) ran `syn-burst,packets=288,burst-at=60s` for 140 s, with no fault and one tap 3 s late, and `phases.py` made the tables.
Each run was made once, in this order. Traffic between the machines passes a tunnel that uses their cores. Capture is left out, since the taps generate.
Zen 3 lacks AVX-512 and [had not carried full load before](full-load-with-turns.md) either. No other processor was to be had.

| Run | Packets | Counted once, and the sample true | Worst delay | Late records | Nodes' ns a packet | Commit bytes a packet | Tables |
|---|--:|---|--:|--:|--:|--:|--:|
| 0.8.0, full load | 122 G | yes | **46.8 s** | **299 M of 766 M** | 115 | 1.84 | 31.6 GB |
| 0.8.0, half load | 61 G | yes | 21.6 s | 0 | 132 | 1.85 | 15.9 GB |
| 519b371b, half load | 61 G | yes | 21.4 s | 0 | 140 | 1.96 | 17.0 GB |

The last has the clock estimator, the rule for a lost direction and the sides at the nearest tap. It moved no clock, and both runs at half load marked the same number of records, 100.

## The limit

A batch covers 2 s, and brings each node 83 M packets at full load. No shard can begin it before the late tap has sealed it, so times run from then.

| Bound | How it was counted | Full load | Half |
|---|---|--:|--:|
| Analysis | 678 instructions a packet (callgrind, AVX2), at the [best 0.07 ns an instruction](column-codec.md) seen on any machine, on 8 cores | 0.49 s | 0.25 s |
| Commit | a copy, a Raft entry and the answer: three round trips of 25 ms | 0.08 s | 0.08 s |
| Slices | 332 MB a node, but all except the late tap's 2 MB can come during the wait for it | 0 | 0 |
| **To the answer** | | **0.57 s** | **0.33 s** |
| **To the sink** | 18 s of silence must pass first | **18.6 s** | **18.3 s** |

This is the limit of today's instructions. Running fewer would lower it.

## The table

All is of 0.8.0. A cell has the seconds until half of the machines, 90% and the last had finished, as the median over batches. Steady is from second 30 to 56, and the burst from 80 to 116.

| Phase | Full, steady | Full, burst | Half, steady | Half, burst |
|---|--:|--:|--:|--:|
| Taps have sealed the batch, from its end | 0, 0, 3.0 | 0, 0, 3.0 | 0, 0, 3.0 | 0, 0, 3.0 |
| Nodes have analysed it | most never rest | none rests | 0.64, 0.77, 0.84 | 0.70, 0.81, 0.91 |
| Shards have committed and answered | 3.6, 8.2, 10.2 | 10.0, 19.3, 23.7 | 1.12, 1.40, 1.51 | 1.32, 1.56, 1.76 |
| Nodes' records are in the sink | 22.9, 28.4, 33.0 | 33.1, 39.2, 45.3 | 19.5, 19.8, 20.0 | 19.7, 19.9, 20.2 |
| One slice's answer: typical, 99% | 3.7, 11.9 | 11.0, 25.5 | 1.14, 2.51 | 1.35, 2.73 |
| One record: typical, 99% | 23.2, 35.2 | 32.3, 45.6 | 19.6, 20.8 | 19.7, 21.1 |
| **The last answer, to the limit** | **18 times, and growing** | **42 times** | **4.6 times** | **5.3 times** |

What the 8 cores of a node did, as the mean of all nodes. Threads' run and wait times were read from the kernel 20 times a second.

| Cores | Full, steady | Full, burst | Half, steady: until 90% have analysed | and from then to the next batch |
|---|--:|--:|--:|--:|
| Computing: workers | 4.5 | 4.3 | 5.6 | 0.05 |
| Sending and receiving: the node's TLS and logic | 0.4 | 0.5 | 0.2 | 0.35 |
| Sending and receiving: the tunnel, and all else on the machine | 1.3 | 1.4 | 0.6 | 1.1 |
| Disk: its threads, and idle while waiting for it | 0.15 | 0.2 | 0.1 | 0.2 |
| Taken by the host | 0.25 | 0.3 | 0.06 | 0.01 |
| **Idle** | **1.3** | **1.4** | **1.4** | 6.3, waiting for the late tap's next batch |
| Workers that were ready, and had no core | 1.1 | 1.2 | 0.4 | 0.01 |
| MB/s received, sent | 223, 76 | 227, 95 | 48, 49 | 163, 32 |

## Why the last were last

- **Taps:** one was made 3 s late.
- **Nodes at half load:** slower machines, with equal work. All had 48 or 49 shards, and a shard's batch took the last three 108 to 116 ms, the median 96 and the first 83. The tail is a tenth of the time.
- **Nodes at full load:** the same, but it adds up. A node that needs a little over 2 s for a batch falls further behind with each, so the tail is seconds. In the burst the slowest took 244 ms a shard, for a median of 161, and lost 0.56 cores to its host. Shards left the slow nodes only after about 90 s.
- No node was fenced, and none waited for a peer's fault.

## What stands in the way

1. **The machines are busy, so each needs less to do.** Workers take about 100 ns a packet, twice the bound above, and the network takes 1.7 cores at full load.
2. **A node that is far behind still leaves 1.3 cores idle,** while 1.2 workers wait for a core and 2.5 of the 8 sleep. That is a sixth of the machine. It was not traced. The kernel's placing of threads and the wait for a batch's last shard are candidates.
3. **At half load, a commit takes 0.5 to 0.7 s after the analysis,** against 0.08. Its copies begin only once the node's last shard is done. The worst batch took 2.7 s in all.
4. **Capture is not in these figures,** and costs several times all of this.

## Seven nodes

**Question.** Why does a node that is behind leave cores idle, and does it keep the deadline through a site's cut, a site's loss and the leader's death?
Seven nodes in seven sites at a third of full load have each node's share of it. That is 292 M packets a second, which one machine cannot generate.

29 virtual Zen 4 machines ran d38a0899 twice with no fault, with round trips of 10 to 40 ms. Their hosts took much of them, so neither run kept up.

| `--memory` | Queue for slices | Cores taken from a node: median, most | Nodes' ns a packet | Commit bytes a packet | Worst delay while the feeds ran |
|---|--:|--:|--:|--:|--:|
| 8 GiB | 512 MB | 0.8, 4.1 | 106 | 2.07 | 68 s; all packets counted once, and the sample true |
| 16 GiB, the default | 1 GiB | 1.6, 4.0 | 98 | 2.08 | 90 s, and a sound node was fenced; not read back |

**The idle cores wait for slices.** A batch brings a node 336 MB, and the smaller queue holds one and a half, with the one that is being analysed. So receiving and analysing took turns.
The scheduler's trace of 4 s showed all eight workers asleep for 0.95 s at a stretch, and no short sleeps. Before that the link had carried nothing for up to 2 s.
With the larger queue, the same machine's workers seldom slept. My guesses, the kernel's placing of threads and a batch's last shard, were wrong.

### After counting late, and one budget for the link

29 other Zen 4 machines ran 908761d0, with the default memory and a SYN burst from second 40 to 100. The leader's site was cut off for 20 s in the burst, from second 59 in the first run and 72 in the others.
Every run is here. All counted each packet once, and the sampled connections equalled the truth. A site's loss and the leader's death alone were not run, since the cut failed.

| Build | Share of full load | Worst delay | Late records | Records: all; partial | Nodes' ns a packet | Cores taken from a node: median, most |
|---|--:|--:|--:|--:|--:|--:|
| 908761d0 | 100% | 74 s; 32 s before the cut | 178 M | 236 M; 17% | 130 | 0.5, 0.8 |
| 908761d0 | 60% | 55 s | 47 M | 148 M; 25% | 171 | 0.4, 0.7 |
| 0.8.0 | 60% | 45 s | 10 M | 165 M; 61% | 139 | 0.6, 2.1 |
| 908761d0, with `perf` on two nodes | 60% | 48 s | 31 M | 148 M; 26% | 174 | 0.5, 1.5 |

In the second run a node's host stalled its disk for seconds, just after the cut, and it was fenced. In the third, the machine of a tap was up to 4 s further behind before the cut.
**So these machines keep the deadline with neither build, and the new one is later.** It marks fewer records, and makes fewer.

The first run's time, from second 20 to 38, before the burst and the cut. The limit is the one above: 0.57 s to the answer.

| Phase: seconds until half, 90% and all had finished | 100% | 60%, the second run |
|---|--:|--:|
| Shards have committed and answered, after the last tap | 3.0, 4.9, 5.9 | 1.9, 2.6, 2.6 |
| Nodes' records are in the sink | 25.6, 34.7, 34.7 | 20.1, 20.5, 20.5 |
| One record: typical, 99% | 24.8, 34.4 | 20.2, 22.0 |
| **The last answer, to the limit** | **10 times** | **7 times** |

| A node's cores, until 90% have analysed | 100% | 60% |
|---|--:|--:|
| Computing: workers | 5.35 | 5.48 |
| Sending and receiving: the node; the tunnel and all else | 0.46; 1.14 | 0.27; 0.67 |
| Disk | 0.12 | 0.13 |
| Taken by the host | 0.46 | 0.37 |
| Idle | 0.45 | 1.06 |

The idle cores are gone at full load: the machines are busy. The last node was the one whose host took most, 0.87 cores. A shard's batch took it 77 ms, and the quickest 60.

**What stands in the way**

1. **Workers take about 125 ns a packet here, and need about 90** to leave room for a seventh more shards and a backlog. A worker now runs 767 instructions a packet, for 0.8.0's 678.
2. **Late packets are the dearest.** They miss the trains, and go one by one through the general path and the ledger. In the 10 s of catching up, the node was never idle, and `observe_general`,
   `observe_in_vantage` and the ledger took 23% of its samples. Before the cut, the first two took 3%. Commits trailed by 11 s at the end of the cut, and by 28 s once the backlog had come.
   Those records are marked, and their inferred counts are not used. So late packets need only be counted, which was not tried.

### With late packets only counted

**Question.** Late packets now cost less than punctual ones, and a worker runs fewer instructions. Do seven nodes keep the deadline at their share of full load,
in the SYN burst, through a site's cut, a site's loss and the leader's death? One machine cannot generate that load.

29 other Zen 4 machines ran with the default memory, round trips of 10 to 40 ms, and a SYN burst from second 40 to 100. Each fault hit the leader at about second 62. Every run is here, in order.
All counted each acknowledged packet once, the sampled connections equalled the truth, and no sound node was fenced. The load was lowered after failures, and the nodes were chosen anew, twice, from the machines that had lost least to their hosts.

| Build | Share of full load | Fault | Worst delay | Late records | Nodes' ns a packet | Cores taken from a node: median, most |
|---|--:|---|--:|--:|--:|--:|
| b384b2e3 | 100% | none | 75 s | 185 M of 240 M | 121 | 0.5, 2.2 |
| b384b2e3 | 60% | site cut of 20 s | 46 s | 7.7 M of 148 M | 166 | 0.4, 1.1 |
| b384b2e3 | 60% | site cut of 20 s | 50 s; 31 s before it | 39 M of 148 M | 171 | 0.6, 2.9 |
| 1d174ee7 | 60% | leader's death | 57 s; 31 s before it | 45 M of 147 M | 161 | 0.7, 2.9 |
| 1d174ee7 | 40% | site's loss | **27.4 s** | 0 of 92 M | 193 | 0.7, 1.7 |
| 1d174ee7 | 40% | site cut of 20 s | **26.7 s** | 0 of 99 M | 183 | 0.5, 1.5 |

**So on these machines the deadline holds through a site's cut or loss at 40% of full load, in one run each, and not at 60%.**

| Phase, with no fault: seconds until half, 90% and all had finished | 100% | 60%, the third run |
|---|--:|--:|
| Shards have committed and answered, after the last tap | 8.1, 14.7, 16.2 | 2.2, 4.7, 7.3 |
| Nodes' records are in the sink | 30.6, 46.4, 46.4 | 21.0, 22.0, 22.0 |
| One record: typical, 99% | 28.8, 49.3 | 21.0, 25.7 |
| **The last answer, to the limit** | **28 times, and growing** | **21 times** |

| A node's cores, until 90% have analysed | 100% | 60% |
|---|--:|--:|
| Computing: workers | 5.30 | 4.13 |
| Sending and receiving: the node; the tunnel and all else | 0.46; 1.15 | 0.44; 0.95 |
| Disk | 0.12 | 0.17 |
| Taken by the host | 0.62 | 0.92 |
| Idle | 0.31 | 1.36 |

**What stands in the way**

1. **At full load the machines are busy.** A shard's batch takes 68 ms, and 146 of them need five of the six cores that the tunnel and the host leave. The profile is flat: the vectorised decoder and trains are a quarter of the machine, and no other function has 3%.
2. **At 60%, one slow machine makes the late records.** In each of the three runs, a host took 1.8 to 3.9 of one node's cores for tens of seconds. In the first, the six other nodes were at most 3 s late, and had recovered about 30 s after the cut, while that one fell to 46 s.
3. **Relief comes 10 to 30 s too late.** A node's rating goes by how busy its workers are, and waits longer while most nodes are busy. Shards then move only when the links have room. To rate a node by its lag instead was not tried.
