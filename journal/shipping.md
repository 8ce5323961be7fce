# Shipping records to other systems

## Problem
Full load writes 260 billion records a day. Files cannot be searched over days, and carriers already run ClickHouse or Kafka. The commit path must not wait for either, since a
full outbox stops acknowledgements. So a separate process follows the published files.

All figures are from 4.35 M records of `bench --nodes 1 --profile full,scale=0.02,duration=60s`, in 22 files, 35% of them IPv6. The binary had no LTO. The machine, a Zen 5, had
60 to 550 runnable threads on its 32 cores throughout. So CPU times are high, and wall times say little.

## The cursor
| Option | Verdict |
|---|---|
| A minute before which all is delivered | A node that was cut off, a replayed capture and a moved sink all put files behind it. Retention would then delete them unseen. |
| That minute with a window of names | The same, beyond the window. |
| A marker for each file | Exact, but twice the objects. |
| A receipt for each minute's folder and share | Chosen. Exact, and about 30 kB a minute at full load. Retention asks about each file. |

Receipts lie in the sink, so a shipper has no disk and retention can read them. A share reads all shares' receipts, so their number can change. Leases would let a share take over for a dead one, but
need conditional writes that some stores get wrong. A service manager restarts a share instead.

Listing a week's folders each second is too dear, so old folders are swept three at a time. The price is that a file which is over three hours late can wait for most of an hour in a week's sink.

## Exactly once in ClickHouse
| Option | Verdict |
|---|---|
| `ReplacingMergeTree` | Every user's `count()` would be wrong without `FINAL`. |
| A deduplication token alone | It holds for a window of inserts, so a long outage or a lost cursor doubles rows. And tokens are stored apart from rows, so one can outlive its rows and block their second insert. |
| Asking the table alone | Misses an insert that is still on its way. |
| Both, with a series of tokens | Chosen. A block is atomic, so one row proves it, and that is a look-up by the sorting key. |

Blocks are Native, which states its number of rows: bodies that were cut at three places stored none. RowBinary has no such count. Sending the Parquet files as they are would save the shipper's cores, but
would skip their checksums, and need a second path for pseudonyms. It was not built.

## The table
8.7 M rows, merged into one part. CPU-seconds in the engine, one run each. The look-ups are of a customer with at most one record, and of one with about 750, a tenth of them as the server.

| Layout | Insert | Merge | Bytes a row | Look-ups |
|---|--:|--:|--:|--:|
| Sorted by client only | 36 | 45 | 60.5 | 0.90, 1.45 |
| A Bloom filter on the server | 38 | 49 | 61.8 | 1.01, 1.24 |
| A projection of row numbers by server (chosen) | 40 | 48 | 64.5 | 0.35, 0.69 |
| The same, with default granules of 8,192 | 36 | 36 | 62.7 | 0.19, 0.52 |
| The same, with LZ4 for zstd | 27 | 30 | 114.3 | 0.29, 0.68 |
| The same, with sparse nullable columns | 32 | 41 | 60.5 | 0.33, 0.67 |
| A whole second copy, sorted by server | 46 | 63 | 130.5 | 0.09, 0.07 |

A Bloom filter cannot serve a range, and an IPv6 customer is a prefix. The second copy is much the fastest, but doubles 17 TB a day. Sparse columns gained nothing on insert in a second
run (15.6 s against 15.3). Granules of 1,024 were kept because a server's rows each cost one; this table does not prove that choice, since it was measured before the next change.

We expected the projection to make the cost independent of the table's size. It did not: ClickHouse applies it while stepping through every granule. Asking the projection for row numbers in a subquery
cut a quiet customer's look-up in 13 M rows from 0.18–0.46 CPU-seconds to 0.04–0.09.

### 300 M rows
`scripts/measure-shipping.py search` makes them inside the engine: 69 copies of the real records, over a day, each row with one of 10 M customers, skewed. They took 19.9 GB in
69 unmerged parts, in memory. This run's inserts were finished outside the script, with its own statements. The times are of the whole `crosstap records` command.

| Customer | Records | On 2 shared cores, two passes | On 14 overloaded cores | Engine's CPU |
|---|--:|--:|--:|--:|
| the median | 3–12 | 0.21–0.49 s | 0.35–0.81 s | 0.3–0.9 s |
| the busiest in 1,000 | 164–319 | 0.84–1.83 s | 2.0–2.5 s | 1.3–3.1 s |
| the busiest in 100,000 | 1,657–3,147 | 1.7–3.1 s | 4.2–6.4 s | 3.3–7.4 s |
| the busiest | 33,237–61,834 | | 31–45 s | 38–52 s |

The very first look-up, at 265 M rows, took 1.7 s. A part with a match costs about 20 ms, for opening 67 columns, so a merged table should do better.
`local_filesystem_read_method = 'pread'` halved that. It is left to the server's profile, since a read-only user may not change settings, and the gain may be peculiar to tmpfs.

### Where a busy customer's time goes
The table had 312 M rows in 70 parts, in memory: ten parts made as above, each attached seven times. The queries went straight to chdb's front, once each and in this order, on ten shared cores.

| Query | Rows | Seconds | Engine's CPU |
|---|--:|--:|--:|
| The row numbers as server, from the projection | 14 | 0.07 | 0.20 |
| One column, as client | 259 | 0.06 | 0.23 |
| All columns, as client: their first read | 259 | 1.23 | 6.99 |
| All columns, as server | 14 | 0.16 | 0.51 |
| As client, with `pread` | 259 | 0.20 | 0.84 |
| As server, with `pread` | 14 | 0.13 | 0.21 |
| As client, with the default way of reading, but no pools for prefetching or prefixes | 259 | 0.47 | 2.36 |

So finding the rows is cheap, and the time goes into reading all columns of each part. Later queries had warm caches, so the gain of `pread` is nearer 2.36 to 0.84 than 6.99 to 0.84.

### Compact parts
A compact part has all columns in one file. Each layout below got the same part of 4.35 M rows, attached 20 times, on ext4. The figures are the engine's CPU-seconds in one run, on four cores of a machine with a load of over 100.
The client has 4 rows in each part, and the server about 100. The scan sums one column by another.

| Layout, rows in a granule | Bytes a row | Client: first, again | Server | Scan |
|---|--:|--:|--:|--:|
| Wide, 1,024 (before) | 66 | 1.37, 0.28 | 5.0 | 2.8 |
| Wide, 256 | 84 | 1.42, 0.16 | 3.1 | 4.4 |
| Compact, 1,024 (chosen for parts under 32 M rows) | 74 | 0.13, 0.07 | 3.2 | 4.7 |
| Compact, 256 | 95 | 0.18, 0.07 | 1.8 | 8.3 |
| Compact, 1,024, all columns compressed together | 63 | 0.10, 0.08 | 4.6 | 45 |
| The same, 256 | 71 | 0.14, 0.06 | 2.0 | 52 |

A wide part's cost is for each part, whatever its size. So large parts stay wide: 300 M rows make nine at most, and most of a carrier's rows keep the smaller size and the faster scan.
The price is paid on young rows. Shipping the 4.35 M records took the engine 21.4 to 21.5 CPU-seconds against 18.2 to 19.3, and merging their 32 parts into one **64 to 65 against 41 to 46**.
Those are two and three alternating runs, since the last was cut off.

Then 300 M rows were made as above. Seconds for the whole command, with each customer asked once:

| Customer | Records | 69 compact parts, tmpfs | 37 compact and 4 wide, tmpfs | 9 wide, tmpfs | 9 wide, ext4's cache |
|---|--:|--:|--:|--:|--:|
| the median | 2–18 | 0.25–0.45 | 0.15–0.37 | 0.25–0.38 | 0.17–0.34 |
| the busiest in 1,000 | 153–338 | 0.35–0.41 | 0.31–0.45 | 0.28–0.47 | 0.19–0.29 |
| the busiest in 100,000 | 1,564–3,175 | 0.57–0.76 | 0.59–1.06 | 0.87–1.56 | 0.35–0.64 |
| the eleventh | 5,036–10,027 | | 1.3–2.1 | | 0.95–1.5 |
| the busiest | 33,019–64,161 | 4.1–6.1 | 6.9–8.1 | 10.7–12.2 | 4.8–6.4 |

The server merged the four wide parts, each from eight. The nine are those four, attached two or three times each, with 313 M rows. Its own first choice, to merge all 69 at once, had written 3 columns after 400 s and was stopped.

The gain of `pread` is peculiar to tmpfs: 4.6 CPU-seconds against 1.9 there, and 5.0 against 5.1 on ext4. So the query does not set it.

**The very busiest still miss the second,** from about 5,000 records on. By the skew's formula that is some 40 of the 10 M customers. The answer's size is not the cause.
The busiest one's 55,654 rows as a client take 0.11 to 0.14 s. Its 6,183 rows as a server lie in 5,275 granules, so the engine decodes 5.4 M rows, in 5.1 s and 13 CPU-seconds.
Smaller granules would not even halve that. The second copy would end it, for twice the disks.

## Kafka's client
rdkafka has since [taken rskafka's place](kafka-client.md).

| Client | Verdict |
|---|---|
| rdkafka | The best known, but it builds with make, and its TLS needs OpenSSL. As an option it would be missing from the usual binary. |
| krafka 0.28 | Built first, for its idempotent producer. It cannot parse the mock cluster's refusal of its ApiVersions request, so we could not test it. It would also change the cluster's own preferred key exchange, through a feature of rustls. |
| rskafka 0.6 | Chosen. It is InfluxData's, small, and works with the mock. Its releases are rare, it is not idempotent, and its TLS feature compiles `ring`, which is not used. |

Idempotence would not have changed the promise, since a killed shipper repeats its files anyway.

| Compression, records in a batch | Cores at full load, two runs | Bytes a record |
|---|--:|--:|
| zstd, 8,192, in a buffer that grows | 21.3, 21.1 | 80 |
| zstd, 8,192 (chosen) | 19.7, 18.3 | 80 |
| zstd, 2,048 | 19.0, 19.2, at half the rate | 80 |
| LZ4, 8,192 | 16.9, 18.8 | 135 |
| Snappy, 2,048 | 15.7, 16.0 | 208 |
| none, 2,048 | 15.4, 13.9 | 1,503 |

The sizes are of the values alone, compressed in pieces of 256 kB. The cost is mostly in moving 1.5 kB of JSON about. A binary value would cut it, but needs a schema at every consumer.

## Pseudonyms
ipcrypt-pfx has a specification, test vectors and other implementations, so an operator can reverse a pseudonym without us. Encrypting only subscribers' addresses whole could give one
the address of a real server. Keeping the subscriber prefix makes the mapping one to one.

With the `ipcrypt-rs` crate, standard output took 41.1 cores in place of 6.4. It calls AES once for each bit and key half. Giving AES all of an address's blocks at once brought that
to the manual's figure. The crate remains as the reference in a test.

## Checks
`CROSSTAP_SHIP_KILLS=150 cargo test -p crosstap --test cluster shipping::crashes` ran once, in 447 s. For each target it published 900 files into five minutes' folders, half of them twice. It killed one of two shares 150 times,
and the target 50 times.

| Target | In the sink | In the target |
|---|--:|---|
| ClickHouse, by SIGKILL | 174,880 | The same lines |
| Kafka, one broker or all three | 181,536 | Each of them, in 187,841 messages |

The mock keeps its log in memory, so its brokers are only switched off: their connections drop, and they refuse new ones. The test suite makes 6 and 2 such kills.
With compact parts it ran again with 90 kills: ClickHouse had exactly the 108,680 records, and Kafka all 105,107, in 114,952 messages.

Run once each:
- The released sinks of versions 1 and 2 come back from ClickHouse line for line. The tests do that for version 3.
- All 415 keys of one sink went to the partition that librdkafka's murmur2 gives. The 4.35 M records have as many different keys.
- `kafkas://` delivered through a TLS proxy before the mock, and failed with an unknown authority or without the client's certificate.
- Two shares kept their cursor in SeaweedFS, and a third run repeated nothing.

[`manual.sh`](experiments/shipping/manual.sh) takes the manual's commands for S3, Kafka and ClickHouse from its pages, and runs them unchanged on 200 connections. Their hosts and ports are served on loopback, by SeaweedFS,
the mock and chdb. It also runs three nodes on S3, `admin move-sink`, `console --search`, and the ready queries through `file()` and `s3()`. All worked, and none had to be mended. The systemd unit was not run.
