# Speed and memory at the first release

The runs behind the [manual's figures](../docs/performance.md), all made at or before ea96e91, on virtual machines on shared hosts.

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
