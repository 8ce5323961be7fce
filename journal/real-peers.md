# Real peers

## Kafka: tansu 0.6.0

Two shares followed a sink into six partitions while 33 files of 159,726 records and three late gaps appeared. They were killed 22 times, and a last `--once` followed.

| tansu's store | kills of the broker | messages | keys | late gaps |
|---|--:|--:|--:|--:|
| memory, kills up to 2.5 s apart | 0 | 159,726 | 159,726 | 3 |
| memory, kills up to 0.5 s apart | 0 | 190,334 | 159,726 | 3 |
| SQLite | 3 | 170,694 | 159,726 | 3 |

Each key's last value was the sink's line, but for the marks of gaps that appeared after it was sent. With the store in memory, no key was in two partitions, and a shipper with other pseudonyms was refused by the topic's headers.
In the SQLite run tansu's debug build stopped answering once the consumer began, so those messages were read from its database. TLS, ACLs and replicas were not tried.

## One shipper's rate

At 7f52e366.

| target | records a second | records a CPU-second | cores at 3 M records/s | MiB |
|---|--:|--:|--:|--:|
| standard output | 630,000–890,000 | 390,000–470,000 | 6.4–7.7 | 170 |
| the same with pseudonyms for all addresses | 580,000–630,000 | 280,000–330,000 | 9.0–10.5 | 160 |
| IPFIX over TCP | 1,610,000–1,680,000 | 1,010,000–1,090,000 | 2.7–3.0 | 130 |
| IPFIX over UDP, at the default limit | 96,000–97,000 | 380,000–450,000 | 6.6–7.9 | 140 |
| IPFIX over UDP, with no limit | 620,000–680,000 | 550,000–650,000 | 4.6–5.5 | 120 |
| Kafka | 160,000–180,000 | 82,000–97,000 | 31–37 | 380 |
| ClickHouse | 180,000–220,000 | 290,000–410,000 | 7.3–10.3 | 710 |
| three ClickHouse servers | 200,000–260,000 | 260,000–280,000 | 10.6–11.6 | 950 |

These are three runs of `scripts/measure-shipping.py cost` on the sink of `crosstap bench`: 1.89 M records in 43 files. One shipper and its target shared four cores of an AMD EPYC with
other work (load 110 to 137 on 32 cores, steal under 0.1%), so go by the CPU-seconds. The IPFIX collectors discard what they get, Kafka is librdkafka's mock, and ClickHouse is chdb,
whose engine took another 27 to 30 cores' worth at that rate.

Kafka costs five times as much as standard output, which makes the same lines. That was not profiled.
ClickHouse's figures are worse than the earlier 4.4 to 6.5 cores, and 11 to 13 for the engine. Those had files of 300,000 records, where these have 44,000, and the two were not run side by side.

## The package under systemd 252

Debian 12 in `systemd-nspawn`, with `--capability=CAP_BPF --system-call-filter=bpf`, by the manual: three nodes, two taps on veths, the console and a shipper to standard output.
The package had the program of 6678324b.

| Step | Outcome |
|---|---|
| XDP and packet rings, as the user `crosstap` with the unit's three capabilities | 300 connections gave 300 records, and 300 shipped lines. `packets` fetched all 300 |
| `reload` on XDP, and on the rings | No gap |
| `reload` from XDP to `--capture packet` | A marked gap of 2 s: the agent saw the veth go down as the program left |
| `--keep-packets /srv/packets`, the manual's example | **Failed**, on a read-only file system. The unit now has `ReadWritePaths=-/srv`. The reload had failed too, and left the old agent running |
| SIGKILL of a node, a tap and the shipper; reinstalling; removal | The units restarted. Removal left no process and no XDP program |
| `crosstap demo` as another user, at 7f52e366 too | 54,057 connections, none partial |

## The guard against a hung sink, and `backon`

`Sink::guarded` has the time limit, the cap on threads and the exception for S3, and `Hang::share_of` the growth. The node and the shipper keep their own limits, which differ on purpose.
`seat_marks.rs` keeps its own timeout, since it also bounds S3.

`backon` was not taken, by reading and with no prototype. Of the three loops that repeat a request, S3's `retry` grows the time limit and not the pause, and the shipper's `insist` lends its closure to each try,
which needs a context that is passed in and out. Only `list_whole` would lose four lines, for a new dependency.
