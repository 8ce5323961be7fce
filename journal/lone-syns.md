# Connections without data: columns against rows

## Problem
Over 90% of connections carry no data. Lone SYNs should go 1.5 times as fast as at ea96e91, and went 0.98 times as fast through
the cluster and 0.8 to 0.9 times through `analyze`. A half-open entry took 69 B, over its limit of 64.

This was the budget at aa811d1, in ns a packet of `bench --profile lone-syns,taps=14,pps=300k,duration=40s`. A SYN has 1.25 packets.

| agents | tables and merge | Parquet | summaries | workers' fresh pages | workers' rest | network threads | disk | rest | total |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 329 | 220 | 135 | 100 | 108 | 83 | 344 | 105 | 54 | 1,478 |

The first touch of memory was a fifth of it, over all threads. So bytes count as much as instructions.

## The two ways
*Rows* is the general way: an entry in the compact table, a record of 65 columns, and a booking. *Columns* has two halves.

- **The log** (`conntrack/src/table/brief`). A handshake that is over within its step is appended to a block, which has a column of keys and one
  of states. A single SYN takes 24 B there and in a delta. Nothing is removed from the log's index: a place is free once its block is gone.
  Another packet, an eviction, an early export or a new timeout first moves the connection into the table, so no rule is written twice.
- **Batches** (`export/src/batches.rs`). Every half-open connection closes as a narrow row, also a refused or retried one. The exporter
  gathers them by shape, writes 512 at a time column by column, books each route once, and counts servers in small tallies.

Between the tap and the log a SYN is still a row, though [a short one](syns-at-the-tap.md): its copies at other taps and its answer must be merged with it.

`experiments/lone-syns/rows.patch` on 5ecae2d turns off either half. All builds ran side by side on a busy EPYC (Zen 4), and gave the same
records on the mix. `analyze --threads 1` is the median of three runs, in user time: the first touch of memory added 0.2 to 1 s of system time to any build.

| | burst, ns a SYN | steady, ns a SYN | mix, ns a record | cluster, k packets per CPU-second | commit B a packet | tables, B a connection |
|---|--:|--:|--:|--:|--:|--:|
| ea96e91 | 423 | 414 | 1,660 | 725, 685 | 71 | 68 |
| rows | 480 | 576 | 2,090 | 823, 774 | 65 | 73 |
| the log alone | 408 | 440 | 2,160 | | | |
| batches alone | 350 | 424 | 1,930 | | | |
| **both** | **265** | **282** | **1,940** | **1,004, 988** | **57** | **48** |

The *burst* is `lone-syns,pps=1M,duration=4s,taps=1`, all of which closes at the end. The *steady* capture has 100 k a second for 50 s. The *mix* is
`full,scale=0.0002,taps=14,packets=10,duration=45s`. The cluster ran the profile above on two seeds, and passed its check each time.

## The choice
Both halves stay. They halve `analyze`'s time for a flood and save a fifth of the cluster's. **On the mix the log saves no time**, only memory: a
fifth of the attempts are retried and end up in the table, and every new key now asks two indexes. It stays because a flood is what fills the tables.

Against ea96e91, `analyze` is 1.6 times as fast on the burst and 1.47 on the steady capture, and 0.86 on the mix. The cluster at 0737fad gave 1.43 to 1.49 times on six seeds,
with a median of 1.46. **So the cluster and the steady capture just miss 1.5.** The figures include the tap's and the commit path's work of the same day.

`tracker fill KIND 20000000` gives the resident bytes of an IPv4 connection. With 12 M, an answered one takes 68.

| one SYN | a SYN and its SYN-ACK | retried, in the table |
|--:|--:|--:|
| 36 | 65 | 69 |

So a flood is far under the limit of 64 B, and **an answered or retried handshake is still over it**. The table's entry is as it was.

## Decisions inside
| question | choice | why |
|---|---|---|
| One table for a handshake's whole back-off? | No, on paper | A retry would leave a hole in the log for 18 s, up to four times a connection. And a retried one is booked while it is open, which needs change tracking. |
| Evict from the log? | Move its oldest step into the table, and evict there | A block is not in time order, so half of it frees nothing. Eviction stays exactly oldest first. |
| Which connections are brief? | Those that close before their first booking is due | The sweep then never reads the log. With an `idle-timeout` over 18.1 s there are none, and all go through the table. |
| Gather batches in the tracker or the exporter? | The exporter | A shard's step in `bench` has 600 connections of dozens of shapes. A worker's commit has 10,000. |
| Rows in a block | 128 | With 256, an answered SYN took 69 B resident for 61 allocated. |
| A connection that begins soon after a gap | In batches too | That is every connection in a live cluster's first five minutes. |

## What failed
- **A full bucket sent its SYN to the table.** That needed no probing, but the order of `analyze`'s records then depended on its random hash key, and
  a test failed 2 runs in 30. A row now goes on to the next bucket, and a test compares two keys.
- The first version of that counted a block's rows only until they had expired, while the index holds them until the block leaves. It filled up and looped for ever in a test.
- The smaller tables let a SYN survive in a cramped simulator seed, which showed an older fault in the wait after a node's pause (71533ed).
- Fetching a SYN's false matches in the log ahead (`prefetch-rivals.patch`) gained nothing: 1.36 to 1.54 s against 1.31 to 1.46.
- In the cluster, sizing the index once a step and counting records' times by batch (`reserve-and-count.patch`) should have saved 14 ns. The nodes took 734, 755 and 805 ns, against 721, 728 and 777.
- Fetching the servers' tallies ahead cost 4 ns more than it saved.
- A second pass for what cannot go in a batch kept the state in registers, and saved about 3 ns. It was not worth its code.

## Earlier attempts
Up to aa811d1 only lone SYNs had batches, from closing to the Parquet page. On a Xeon they saved a sixth of `analyze`'s time and 7% of the cluster's. Boxing a resumed
piece saved about 20 ns, and more room in a growing index about 3%. "No outage has ended lately" looked like a cheap test for a batch, but no SYN of a plain
capture passed it, and all tests would have passed with the short cut unused. So tests count the batched rows.

## What is left
In the cluster, in ns a packet at 5ecae2d: agents 270, workers 400, network threads 275, disk 100, the rest 45. A worker's largest parts are
grouping and merging at about 110, and the log at about 80.

`analyze` takes a single SYN straight after grouping, which saved about 50 ns. The cluster does not, because it would have to decode each
run of one item first, and in the mix half of those are not new SYNs. Retries are still booked one by one, for about 1% of `bench --packets 10`.
