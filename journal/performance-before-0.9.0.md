# Performance before 0.9.0

The manual's page as it stood before it was measured again and shortened for 0.9.0. Its figures are of the builds that it names.

Traffic is [generated](../docs/testing.md#generated-traffic) unless it is called real, and answers were checked unless noted. All machines were
virtual, on shared hosts. [`parts.sh`](experiments/figures/parts.sh) ran with seed 61403 on an AMD EPYC of 32 cores without AVX-512,
several parts at once on cores of their own. The [journal](performance-results.md) has earlier runs.

## The whole system, per CPU-second

`crosstap bench --wire` takes a minute, root and about 20 cores. It sends 4.4 M frames/s through 14 veths into 14 agents and 3 nodes, and fails if a frame
is lost or any connection differs from the generator's truth. It counts acknowledged packets over the CPU time of the kernel's capture, the agents, the nodes and the kernel's threads.
The senders and the veths are left out: an eighth of the frames also go to a twin veth that drops them, and the difference is the capture. No real card has been measured.

Plain `crosstap bench` takes 4 cores and no root. Its agents generate twice that traffic themselves, so it has no capture.
These are three runs of each on a virtual AMD EPYC of 32 cores. `--program` runs another release on the same rig, and the [journal](from-the-wire.md) has 0.8.0 beside these. In plain `bench` it gave [4.31 M](a-workers-instructions.md#whole-nodes).

| | `bench --wire` | `bench` |
|---|--:|--:|
| M packets per CPU-second | **1.91** (1.89 to 2.35) | 3.80 (3.79 to 4.50) |
| ns a packet: the kernel's capture, agents, nodes | 179, 131, 208 | 0, 94, 169 |
| wire bytes per packet, without framing and TLS | 4.0 | 3.9 |
| commit bytes per packet, for one of the two copies | 2.0 | 1.9 |
| bytes per connection, in tables | | 335 |
| bytes per connection, resident | | 562 to 594 |
| worst delay from the slowest watermark to the sink, s | | 20.3 |

One tap ran once at each rate, with `--wire --profile carrier,taps=1,pps=RATE --shards 1024 --workers 4` and 12 to 26 `--queues`. No frame was lost. 40 Gb/s are 6.25 M frames/s. A sender takes up to 2 µs a frame, so no higher rate was tried.

| M frames/s | for | cores, with the kernel's capture | on |
|--:|--:|--:|---|
| 3.0 | 20 s | 1.0 | an earlier build |
| 6.19 | 60 s | 2.6 | the EPYC |
| 6.33 | 60 s | 1.4 | 15 cores of a busy Xeon |
| 9.9 | 20 s | 3.7 | an earlier build |

These are an earlier, slower build's medians of three runs of one tap at 400,000 frames/s, in ns a frame. The packet rings are 0.8.0's.

| `--encapsulation` | `vlan` | `mpls` | `gtp-u` | `erspan` | `vxlan` |
|---|--:|--:|--:|--:|--:|
| the kernel, with XDP | 167 | 202 | 221 | 201 | 225 |
| the kernel, with packet rings | 1,763 | 1,705 | 1,757 | 3,710 | 3,824 |
| the agent, with XDP | 154 | 157 | 265 | 621 | 487 |

The rest of this page was measured with 0.7.0. Other traffic ran with `seed=84629` on an idle EPYC of 32 cores without AVX-512, three kinds at a time on cores of their own:

| plain `crosstap bench --profile` | M packets per CPU-second |
|---|--:|
| `full,scale=0.01,packets=60,taps=14,duration=50s` | 4.49, 4.71, 4.82 |
| `full,scale=0.005,packets=10,taps=14,duration=50s` | 2.08, 2.17, 2.23 |
| `lone-syns,pps=300k,taps=14,duration=50s` | 0.78, 0.82, 0.82 |
| `nat,pps=500k,taps=14,duration=20s` | 1.33, 1.57, 1.47 |
| `elephant,taps=14,duration=20s` | 9.59, 11.07, 10.19 |
| one full-size tap: `carrier,taps=1,pps=6250k,duration=20s`, with `--shards 1024` | 5.85, 6.93, 6.17 |

A cluster that keeps its 250 ms batches sends and commits more, and takes more processor.

## A live tap

Five alternating runs of the commands of `parts.sh live`, with seed 39157, in M packets/s. No node ran, so TLS is left out.

| | one core | four cores | ratio in each pair |
|---|---|---|---|
| carrier traffic from memory, behind the interface | 16.5, 17.5, 17.5, 16.8, 17.2 | 44.8, 48.5, 43.9, 39.7, 54.0 | 2.7, 2.8, 2.5, 2.4, 3.1 |
| lone SYNs from memory | 5.3, 5.4, 5.6, 5.5, 5.6 | 14.0, 16.4, 17.9, 16.0, 17.2 | 2.6, 3.0, 3.2, 2.9, 3.1 |

A [busy machine](routing-alone.md#result) gave ratios of only 1.6 to 2.2.
One very fast connection gains less from more cores, and ERSPAN and GRE are parsed on one.

[Keeping packets](../docs/taps.md#keeping-packets) costs a full tap 3.9 ns a packet, beside 70 ns for making its batches. One address in an hour takes 0.4 to 0.7 s, scaled from 38 s of traffic on a
virtual disk with the page cache dropped. Both are from `cargo run --release -p crosstap-store --example store_speed -- DIR`, on three cores of a busy machine.

## On separate machines

These figures are of 0.8.0. This build has run only on [slower machines](where-the-time-goes.md#with-late-packets-only-counted), which kept the deadline through a site's cut or loss at 40% of full load, and not at 60%.

21 virtual Zen 5 machines of 8 cores, in seven sites 10 to 40 ms apart, ran [`scripts/load`](../scripts/load/README.md) with
`syn-burst,packets=288` from 140 live taps, one of them 3 s late. The nodes were three of each site's 11 machines, chosen for their speed, and had `--memory 8GiB`.
The sink was SeaweedFS, with a gateway for each node. Each fault came in the middle of the SYN burst. A run passes if no record is late, and if a leader's death also leaves 3 s of the 30 s to spare.

| load | fault | length | worst delay in each run, s |
|---|---|--:|---|
| full | the leader loses power for 28 s | 300 s | 25.9, **27.9**, 25.8 |
| 80% | the same | 300 s | 26.4, 24.9, 26.6 |
| 70% | a site, with 3 nodes and 20 taps, is cut off for 20 s | 125 s | 29.3 |
| 70% | a site is lost for good* | 125 s | 29.3 |
| 75% for each of seven Zen 4 nodes | the leader loses power, and another node has half its cores: from the start, or from then on* | 130 s | 21.6; 22.4 |

No record was late, no acknowledged packet was lost or doubled, and no healthy node was fenced. In the first run, a second node's machine was lost for good as well.
Rows with * are from a build before 0.8.0. The [journal](full-load-with-turns.md#with-a-generator-that-keeps-up) names the builds, and has every run, also those that failed.

**Full load kept the deadline three times, but the margin only twice. 80% is the highest load that passed three times.** The limit is the processor:
in the burst, with a node down, the median machine has about 5 of its cores busy, and hosts take 2 to 3 from single machines. Zen 3 machines, which lack AVX-512, did not carry full load.

## Failover

From the [fault test](../docs/testing.md#the-fault-test), at 150,000 packets/s, with 16 scenarios side by side on ten cores of an Intel Xeon.
The time without answers includes one commit interval, and was 2.2 s with no fault.

| fault | taps without answers | worst record |
|---|---|---|
| a node killed or paused | up to 2.3 s | 22.4 s |
| a node killed in a SYN burst, with too little memory | up to 2.3 s | 21.2 s |
| a node that half works: a blocked port, a cut from some peers, a narrow or lossy link, a crash loop or a hung disk | up to 7.4 s | 26.5 s |
| a site and its taps cut off for 20 or 70 s | up to 24.2 s | 27.5 s |

At light load on one machine, a leader's death was over after 2.0 s with 63 nodes and 140 taps, after 2.4 s with 200 nodes and 20 taps, and after 2.5 s with 7 nodes and 1,000 taps, in one run each.
Each further pair of tap and node takes 0.34 to 0.38 ms of processor a second, [by the difference](idle-links-and-many-nodes.md#a-link-again) between 7 and 70 taps on 21 nodes.
On starved cores failovers take far longer, and can make records late. The [journal](fault-test-results.md) has the other faults, and every run.

## Capture files

[`many-files.py`](../scripts/many-files.py) makes 140 files of real TCP, with 3.6 M packets of 16,800 connections. They lay in memory.
These are CPU-seconds on two cores, by `parts.sh files`, three times. Each figure is a median of three runs.

| set | `analyze` | `demo` |
|---|--:|--:|
| `whole`: each file is one capture | 1.54, 0.86, 0.86 | 2.78, 2.78, 2.25 |
| `small`: each direction is in a random file | 1.10, 1.05, 0.91 | 2.63, 2.66, 2.61 |

[`beside-peers.sh`](../scripts/beside-peers.sh) times one generated capture. These are three runs of `parts.sh argus`, in M packets per CPU-second:

| packets a connection | open at once | `analyze --threads 1` | Argus | ratio |
|--:|--:|--:|--:|--:|
| 100 | 30,000 | 5.27, 5.76, 5.02 | 1.02, 1.10, 1.17 | 5.2, 5.2, 4.3 |
| 10 | 100,000 | 1.78, 2.31, 2.41 | 0.50, 0.51, 0.60 | 3.6, 4.5, 4.0 |
| 10 | 300,000 | 1.57, 1.88, 1.96 | 0.43, 0.40, 0.42 | 3.7, 4.7, 4.7 |

## Open connections

One node held 2.26 M open connections and took 1 M packets/s. It shared four cores with the agents and the command. The times are those of the whole
`crosstap connections --format csv FILTER`, from 40 s into each of three runs of `parts.sh open`:

| filter | rows | questions | median | worst |
|---|--:|--:|--:|--:|
| `--address` with one address | 1 | 120 | 0.06 s | 1.03 s |
| `--link`, which builds every connection's record; two runs on a busy Xeon | 12,000 and 18,000 | 20 | 0.48 s | 1.20 s |

## Look-ups

30.6 M records lay in 103 files, as one node writes them at full load. The journal says [how they were made](look-ups.md#method), and has
[every filter](cost-of-alerts-and-look-ups.md#every-filter). Times are CPU-seconds on a busy machine.

| `crosstap records SINK --address A --format csv` | rows | bytes read | a directory | SeaweedFS on loopback | 0.6.0 on SeaweedFS |
|---|--:|--:|--:|--:|--:|
| an absent address | 0 | 1.7% | 0.22 to 0.24 | 0.63 | 22 to 23 |
| a server | 29 | 2.0% | 0.30 to 0.31 | 0.62 to 0.70 | 22 to 24 |
| the busiest server in ten | 85 | 2.6% | 0.39 to 0.40 | 0.86 to 0.93 | 25 to 26 |
| a busier one | 250 | 4.8% | 0.73 to 0.78 | 1.4 | 28 to 29 |

Those are three runs each on four cores of an overloaded machine, which makes them up to twice as slow as the next table's. A look-up reads
over 3% from about 110 rows on, and [89% for the busiest server](look-ups.md#what-a-busy-address-must-read).

| [`compare.py`](experiments/look-ups/compare.py), one run | `records` | DuckDB 1.5.1 |
|---|--:|--:|
| the busiest server, as a table | 7.6 | 11.8 |
| a /24, as a table | 3.6 | 10.4 |
| a tap, as a table | 7.6 | 13.6 |
| everything, as a table | 27 | 46 |
| everything, as CSV | 32 | 123 |
| everything, as JSON lines | 56 | 175 |

The indexes make `bench`'s files [5% larger](cost-of-alerts-and-look-ups.md), and their CPU time is within its noise.

## Shipping

| at 3 M records/s | cores | memory of a shipper |
|---|--:|--:|
| to ClickHouse | 4.4–6.5 | 1.2 GiB |
| ClickHouse itself, to insert | 11–13 | |
| to Kafka | not measured with the present client | |
| to standard output | 5.3–5.8 | 0.2 GiB |
| pseudonyms for every address, on top | 3.5–4.5 | |

These are scaled from the CPU time of three runs of `scripts/measure-shipping.py cost`, on 15 [files of a node at full load](#look-ups) and on that busy machine.
ClickHouse's figure is for wide parts. The table's new parts are compact, which [costs 12% more to insert](shipping.md#compact-parts), and merging them took three times as long as inserting them. Shipping has not been run at the full rate.

One IPFIX shipper sent a file of 2.9 M records, mostly handshakes, over loopback in three runs. TCP took 1.4 to 1.7 M a second, on one core. UDP kept its 100,000 a second on a sixth of a core, and nfdump with 8 MB of buffer lost none.

Among 300 M records in ClickHouse, `records --address` took these seconds, with the engine on four shared cores. A customer is an IPv4 address or an IPv6 /56, and is the server in a tenth of its records.

| customer | records | in 69 new parts | in 9 merged parts |
|---|--:|--:|--:|
| the median of 10 M | 2–17 | 0.25–0.45 | 0.17–0.34 |
| the busiest in 1,000 | 150–340 | 0.35–0.41 | 0.19–0.29 |
| the busiest in 100,000 | 1,600–3,200 | 0.57–0.76 | 0.35–0.64 |
| the busiest | 33,000–64,000 | 4.1–6.1 | 4.8–6.4 |

A client's rows lie together, and a server's are scattered: each takes the engine about 3 ms of CPU time. So **an address that is the server in more than about 500 records takes over a second** on four cores.
Give it a time range.

The rows were not shipped. `scripts/measure-shipping.py search` makes the new parts inside the engine, from 4.35 M shipped records of generated traffic, with new times and a skewed choice of customer.
[The journal](shipping.md#compact-parts) says how they were merged. All lay in memory. A row takes 74 bytes, and 66 once its part has 32 M rows. So a day of full load needs about 17 TB.

## Memory and reports

| | | method |
|---|---|---|
| a half-open connection, resident | a lone SYN 36 B, or 65 B for IPv6; an answered one 65 B; a retried one 69 B | `parts.sh memory`, which fills tables with 20 M. Not measured since an answered or retried one grew by 4 B |
| an established one, in tables | 420 to 430 B | `crosstap status` on [the node above](#open-connections) |
| a report over a week of 140 taps. This sink has about 1% of full load's 6 M names, which matters only where they are [listed](../docs/sink.md#digests) | 0.10 to 0.44 s; from SeaweedFS 0.64 to 1.8 s | `parts.sh week` on 16 cores: twelve questions, nine times each. SeaweedFS: `cargo run --release -p crosstap-report --example week -- s3` on four cores of a busy machine |
| a report over a day that must list full load's 906,000 names, as in a copied directory | 1.2 to 1.7 s. A bucket is not measured, and needs a request for each 1,000 names | a day of `analyze`, padded with empty files: a development build on four cores of a busy machine, three runs |
| a report of 140 taps over an hour, which has no digests | 0.15 to 0.53 s; from SeaweedFS 1.1 to 2.2 s | as for the week |
