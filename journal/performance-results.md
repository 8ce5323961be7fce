# Speed and memory, release by release

The runs before the [manual's figures](../docs/performance.md), on virtual machines on shared hosts. The sections before
[the second release](#at-the-second-release) are from ea96e91 or before.

## The whole system, per CPU-second

`crosstap bench`, by [this method](benchmark-method.md).
On a 32-core AMD EPYC that ran nothing else, three runs of each, in turn:

| | 9613cbe | f8d0d2a |
|---|--:|--:|
| **packets per CPU-second** | **4.52, 4.56 and 4.80 M** | 2.78, 2.81 and 2.99 M |
| agents, ns a packet | 92 to 98 | 166 to 176 |
| nodes, ns a packet | 116 to 123 | 168 to 184 |
| wire bytes per packet | 9.75 | 11.14 |
| commit bytes per packet, each copy | 2.65 | 2.90 |
| worst record's delay | 20.1 s | 20.2 s |

The processor matters. On a 2.3 GHz Intel Xeon with 2 MB of L2 cache a core, one run each:

| command | packets per CPU-second | agents, ns | nodes, ns | records/s | wire bytes per packet |
|---|--:|--:|--:|--:|--:|
| `crosstap bench` (300 packets a connection) | 5.35 M | 82 | 105 | 37,000 | 9.75 |
| `crosstap bench --packets 60` | 4.45 M | 88 | 137 | 153,000 | 10.9 |
| `crosstap bench --packets 10` | 2.26 M | 126 | 316 | 838,000 | 18.2 |

The project's aim of 7 M is not reached. The journal has the profiles of the [nodes](node-cpu-time.md) and the
[agents](grouping-at-the-tap.md).

## On separate machines

AMD EPYC machines in seven sites 10 to 40 ms apart, with 140 live taps and SeaweedFS as the sink. Each run lasted over five
minutes, with a 60 s SYN burst, one tap 3 s late, and one node killed in the burst. The traffic is
`crosstap tap --live --generate syn-burst,packets=288,scale=SCALE`; the [journal](full-load.md) has the rest.
Each was run once, and delays are those that `status` reports.

| | 21 nodes of 8 cores | 78 nodes of 4 or 8 cores |
|---|--:|--:|
| load | 60%: 523 M packets/s | full: 874 M packets/s |
| established and half-open connections, in the burst | 27 M and 86 M | 45 M and 144 M |
| packets lost or counted twice; partial records | none; none | none; none |
| sampled connections, all exact | 785,016 | 1,319,767 |
| worst delay before the burst, in it, and at the kill | 22.7, 22.7 and 26.7 s | 24.6, 28.7 and **33.1 s** |
| late records | none | **42,015** of 1.3 billion |
| packets per CPU-second | 6.1 M | 4.4 M |
| a node receives; writes | 320 MB/s; 135 MB/s | 138 MB/s; 58 MB/s |

**Full load has not run on 21 nodes.** The limit was the network: a machine took in at most 500 MB/s, and less in larger
tests, while the 21 nodes' processors were three quarters idle. Plan for a link that is at most two thirds full, since a
failover needs the rest. With no fault, 3 nodes held 87.5 M packets/s and 21 held 612 M, the most that was tried.

### Bursts and hot spots

The [journal](bursts-and-hot-spots.md) has the profiles and every attempt.

| test | result |
|---|---|
| 40 M established connections at 20 M packets/s, and 5 M SYN/s for 60 s, on 8 nodes of 4 cores | Nothing evicted or late; worst delay 23.4 s. |
| The same with a quarter of the memory that the burst needs, under a cgroup's cap | No node passed its budget, no packet was lost, and no sampled connection with data was evicted; worst delay 23.3 s. |
| The same with a node killed at the peak | Likewise, but two runs of three had **late records**, at worst 35.7 s. |
| All traffic on four address pairs | The busiest node had 1.001 times the mean of the packets. |
| One 40 Gb/s connection | Exact, and no record was late. |

## Reports

`cargo run --release -p crosstap-report --example hour -- DIR` (or `s3`) makes an hour of summaries of 21 nodes and 140 taps. With a warm
cache and 8 cores of that Xeon, a report over it takes 0.05 to 0.40 s from a directory, and 0.24 to 0.65 s from SeaweedFS on
loopback. `records` has no index: it scans 0.7 to 3 M records per CPU-second.

## Memory for each connection

| what | bytes | how it was measured |
|---|---|---|
| half-open, IPv4 | 63 | resident, `fill half-open 20000000`; 61 with `--shards 147` or `620` |
| half-open, IPv6 | 86 | resident, the same with `--ipv6 1` |
| established, with no loss, at one tap | 281 to 284 | resident, `fill established N --ipv6 0.35` for 4, 12 and 40 million |
| established, in carrier traffic | 350 | allocated, `load full,scale=0.015625,duration=40s --shards 16` |
| an empty shard | 704 | allocated |

The commands are arguments to `cargo run --release -p crosstap-conntrack --example tracker --`, run on x86-64 Linux. Carrier
traffic is 35% IPv6, with loss and with directions seen at several taps, which both add state.

## At the second release

`crosstap bench` takes about a minute and 4 cores. It paces a hundredth of full load from 14 taps into 3 real nodes, and fails if
any connection differs from the generator's truth. Three runs each, in turn, on an idle 32-core AMD EPYC:

| | 9110214 | the release ea96e91 | counts |
|---|--:|--:|---|
| **packets per CPU-second** | **4.18, 4.12 and 3.14 M** | 4.66, 4.71 and 4.76 M | acknowledged packets, over all CPU time of agents and nodes, without the generator |
| wire bytes per packet | 9.75 | 9.75 | slices, without framing and TLS |
| commit bytes per packet | 3.26 | 2.65 | one of the two copies |
| bytes per connection: in tables; resident | 231; 621 to 665 | 198; 475 to 498 | |
| worst record's delay | 20.1, 20.2 and 38.6 s | 20.1 to 20.2 s | from the slowest watermark to the file in the sink |

In the third run of 9110214 the machine's processors waited 6.9 s for their host, against under 0.4 s in the others. Most of the loss
since ea96e91 is [bookings and dormant connections](booking.md#what-it-all-costs). The project's aim of 7 M is not reached.
The baseline f8d0d2a gave 2.78 to 2.99 M beside 4.52 to 4.80 M for 9613cbe, just before that release. Short connections cost more:
at that release a 2.3 GHz Intel Xeon gave 5.35 M at 300 packets a connection, and 2.26 M with `--packets 10`.

At ea96e91, `scripts/beside-peers.sh target/release/crosstap 4242` times `analyze --threads 1` from pcap to Parquet. Millions of packets
per CPU-second, the median of three runs in turn, on that Xeon with other work beside it:

| traffic | crosstap | Argus | tcptrace | nfpcapd (no TCP quality) |
|---|--:|--:|--:|--:|
| 100 packets a connection, 30,000 established | 6.69 | 1.88 | 0.61 | 1.74 |
| 10 packets a connection, 100,000 established | 2.48 | 0.70 | 0.14 | 0.57 |
| 10 packets a connection, 300,000 established | 2.25 | 0.47 | 0.11 | 0.40 |
| 2 M lone SYNs | 1.47 | 0.09 | 0.02 | 0.27 |
| 6 M lone SYNs | 1.36 | not run | not run | not run |

Ratios vary by about a quarter with the seed and the machine's load. Eight threads are about 4 times as fast as one on 140
files, and 2.3 to 3.4 times on one file, where the single reader is the limit.

## With folding

`bench` in alternating runs on idle 32-core AMD EPYC machines, a new machine and seed for each row. The manual has the last series, at a63e0ae.

| commit | M packets per CPU-second | ea96e91 | ratio of the medians | resident B |
|---|--:|--:|--:|--:|
| 606960c, folding just switched on | 5.94, 5.34, 5.22 | 4.19, 4.44, 4.28 | 1.25 | 629 to 660 |
| 3314311 | 5.62, 5.89, 6.35 | 4.03, 4.53, 4.70 | 1.30 | 524 to 556 |
| 87492ed | 6.77, 6.72, 6.66 | 4.81, 4.61, 4.81 | 1.40 | 456 to 528 |
| 56b5bdd, beside three other benchmarks | 5.38, 5.75, 5.78 | 4.31, 4.44, 4.50 | 1.29 | 470 to 507 |

The target of 1.5 is missed. At 87492ed agents take 65 ns a packet for ea96e91's 93, and nodes 84 for 115. The prototype's 1.66 had compiler
flags that a portable build cannot have, and lost a fifth of the RTTs. What is left is paid for each item and each connection: 0.26 items a
packet, where folding across pauses would give 0.20 and [fails the accuracy gate](folding.md).

Up to 3 records in 13 million are now partial where ea96e91 had none. They are `ambiguous`, [rightly, and with or without folding](folding.md#partial-records-in-bench).

## The cost of a connection

At 87492ed `--packets 60` stood at 1.18 times ea96e91, `--packets 10` at 0.94 and lone SYNs at 0.98. So the cost of each connection had to fall by about 40%, and every stage
was attacked at once. By a63e0ae they stood at 1.21, 1.03 and 1.42, and plain `bench` at 1.48. All four miss their targets of 1.4 and 1.5. The last step of plain `bench` may be
noise: ea96e91's own three runs differed by 16%.

| stage | change of design | result | where |
|---|---|---|---|
| tap | SYNs pass the table; five other layouts lost | lone SYNs −21%, `packets=10` −10% | [SYNs at the tap](syns-at-the-tap.md) |
| wire | lanes of bits in place of bytes | 0.6 B less a packet, for 1.7 ns more | [slice layouts](slice-layouts.md) |
| tracker | brief handshakes in a log of columns | a fifth of the cluster's time on a flood, and nothing on a mix | [lone SYNs](lone-syns.md) |
| tracker | silent connections packed | 8% slower | [the nodes' time](node-cpu-time.md) |
| inference | a fast path for a short connection's segments | −22% of that stage at `packets=10` | [milestones](milestones.md) |

We guessed that whole passes could be removed from a short connection's way, as they had been from a packet's. Only a lone SYN's way was simple enough for that. A connection of ten packets
pays 5 to 45 ns a packet at each of a dozen stages, and the best change took a fifth off one of them. Full load is short of network and not of processor, so the slower codec stays.

## At 0.7.0

The [manual's figures](../docs/performance.md), beside 80ce08a3's. All ran alternately on idle AMD EPYC machines of 32 cores.

At 2a164900, `crosstap bench` with `seed=84629`, on a machine without AVX-512. The default ran alone, and the others three at a time. The manual has their profiles.
The host held the processors back for 3.9 s in 80ce08a3's second run, and for at most 1.2 s in the others.

| M packets per CPU-second | 80ce08a3 | 2a164900 | ratio of each pair | aim |
|---|---|---|---|--:|
| the default | 4.39, 4.31, 4.80 | 5.39, 5.31, 5.31 | **1.23, 1.23, 1.11** | 1.4 |
| `packets=60` | 4.30, 3.94, 4.15 | 4.49, 4.71, 4.82 | **1.04, 1.20, 1.16** | 1.3 |
| `packets=10`, at half the scale | 2.12, 1.97, 2.13 | 2.08, 2.17, 2.23 | **0.98**, 1.10, 1.05 | 1 |
| lone SYNs | 0.75, 0.74, 0.79 | 0.78, 0.82, 0.82 | 1.05, 1.11, 1.04 | 1 |
| `nat` | 1.27, 1.25, 1.32 | 1.33, 1.57, 1.47 | 1.05, 1.26, 1.11 | 1 |
| one elephant | 7.31, 7.58, 7.29 | 9.59, 11.07, 10.19 | 1.31, 1.46, 1.40 | 1 |
| a full-size tap: its agent's ns a packet | 137, 140, 138 | 69, 62, 65 | **1.99, 2.26, 2.12** | 2.5 |

With the default, a packet took 3.92 B on the wire for 6.90, and 1.42 B in commits for 1.51. A connection was 423 to 451 B resident, for 476 to 491.
One record of 1.9 M was partial in each run, where 80ce08a3 had none. It is `ambiguous`: four keep-alives at two taps, of which one tap saw only three, and the first came 5 ms into the capture.

`bench` cannot wrap frames, so `tap_speed` timed VLAN, MPLS and GTP-U at 2a0d6416, with seed 39157 on a busy Zen 5 with AVX-512, and under 1% steal. 80ce08a3 ran e642142f's copy of the example, without its `set_tunnel_depth`.
Its full-size tap has no TLS and no generator beside it, so it does not replace the row above.

| ns a packet | 80ce08a3 | 2a0d6416 | ratios of those, at once on one core | ratios of alternating runs | aim |
|---|---|---|---|---|--:|
| VLAN | 57, 58, 67, 76, 68 | 40, 47, 48, 51, 48 | 1.43, 1.24, 1.40, 1.48, 1.42 | 2.00, 1.08, 1.90, 1.61, 1.10 | 1 |
| MPLS | 92, 116, 79, 88, 101 | 57, 74, 58, 59, 61 | 1.62, 1.56, 1.37, 1.50, 1.67 | 2.07, 1.44, 1.92, 1.96, 1.47 | 1 |
| GTP-U | 90, 99, 88, 103, 99 | 64, 65, 67, 72, 72 | 1.40, 1.51, 1.32, 1.43, 1.38 | 1.17, 1.72, 1.69, 1.50, 1.29 | 1 |
| a full-size tap | 146, 135, 114, 142, 128 | 50, 46, 51, 52, 53 | 2.90, 2.92, **2.22**, 2.72, **2.42** | 3.56, 2.75, 3.06, 2.51, 2.64 | 2.5 |

Two earlier series ran four kinds at once, which crowds the machine more. d617a5f5 has all of [the last pass](short-connections-again.md) but the sums by route, and they gain under 2%.
**So `packets=10` and lone SYNs are level with 80ce08a3 rather than surely ahead.**

| ratio of each pair | seed | the default | `packets=60` | `packets=10` | lone SYNs |
|---|--:|---|---|---|---|
| cb38d84c | 52711 | 1.13, 1.03, 1.13 | 1.14, 1.00, 1.12 | 1.05, 0.93, 0.99 | 1.07, 0.90, 0.97 |
| d617a5f5 | 30917 | 1.09, 1.10, 1.13 | 1.01, 1.07, 1.04 | 0.91, 0.96, 0.92 | 0.93, 0.96, 1.08 |

| missed aim | profile and attempts | change of design |
|---|---|---|
| the default | [nodes](flat-profile.md), [whole runs](whole-pieces-of-work.md) | a decoder of two passes |
| `packets=60` and `packets=10` | [first](short-connections.md), [second](short-connections-again.md). They profile `packets=10`, which has more of the same costs | sums by route |
| a full-size tap | [rows](rows-at-the-tap.md), [second pass](tap-speed.md) | rows, and one stream of bits |
| `demo`, and beside Argus | [reading files](reading-files.md) | rows in blocks |

At e66de2a2, by [`parts.sh`](experiments/figures/parts.sh) with seed 61403, on a machine without AVX-512. 80ce08a3 had the machine to itself, while the new build's other parts ran beside its files.

| CPU-seconds | 80ce08a3 | e66de2a2 | speed-up in each pair | aim |
|---|---|---|---|--:|
| `analyze`, `whole` | 2.31, 1.89, 1.96 | 1.54, 0.86, 0.86 | **1.50**, 2.20, 2.28 | 2 |
| `analyze`, `small` | 3.00, 2.29, 2.47 | 1.10, 1.05, 0.91 | 2.73, 2.18, 2.71 | 2 |
| `demo`, `whole` | 3.95, 3.33, 3.64 | 2.78, 2.78, 2.25 | **1.42, 1.20, 1.62** | 2 |
| `demo`, `small` | 4.48, 4.17, 4.06 | 2.63, 2.66, 2.61 | **1.70, 1.57, 1.56** | 2 |

`analyze` was 3.6 to 5.2 times as fast as Argus, so it **misses 5** in seven runs of nine. [Reading files](reading-files.md) has the profiles and attempts for both misses.
Four cores took 2.46, 2.32 and 2.58 times what one took on the veth pair, so **a live tap misses 2.5 in two pairs of three**. Behind the interface they took 2.46, 1.90 and 1.91 times as much.
