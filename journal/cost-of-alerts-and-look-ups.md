# The cost of alerts and look-ups

The [traffic figures](next-questions.md) and the [indexes](look-ups.md) were each allowed 3% of `bench`, and the indexes 8% of the files. Their time had only been estimated from profiles.
A model that wrote neither measured it, and took the manual's other figures again.

All builds had LTO, and were of the commit "Link to no private type from the sink check's public comments". So they lack 0.7.0's last changes to the tracker's speed and to freeing memory.
The machine was a virtual Zen 5 of 32 cores, with under 0.1% of steal time. Its load was 45 to 100 during `bench`, and up to several hundred otherwise.

## With and without

- [One patch](experiments/feature-costs/no-traffic-figures.patch) takes out the established connections' columns, the RTT histograms, the victims by prefix, autonomous systems and each mirror's loss.
- [The other](experiments/feature-costs/no-indexes.patch) takes out the Bloom filters, offset indexes and block checksums, and restores the larger row groups. The sort by ISN stays, since it is older and serves compression.

In each round, all three builds ran the default `bench` at once on the same 12 cores. These are all rounds that finished, and every run passed its checks. One before them was stopped, since the machine was too busy to keep its pace.

| seed | M packets per CPU-second | without traffic figures | without indexes | record files with indexes |
|---|--:|--:|--:|--:|
| 2201 | 6.90 | +0.3% | +0.8% | +5.3% |
| 2202 | 7.19 | +2.7% | +1.3% | +5.2% |
| 2203 | 7.04 | +2.7% | −0.7% | +5.1% |
| 2204 | 6.76 | −1.6% | +0.9% | +5.0% |
| 2205 | 6.98 | +0.8% | −2.6% | +5.2% |
| 2206 | 6.84 | +2.4% | +1.3% | +5.0% |
| 2207 | 7.14 | +0.8% | +0.9% | +5.4% |
| 2208 | 7.36 | +1.1% | +1.2% | +5.1% |
| mean, and its 95% interval | | **1.2% ± 1.2** | **0.4% ± 1.1** | **5.2% ± 0.1** |

Instructions agree. Under cachegrind, `analyze --threads 1` on `full,scale=0.0003,taps=14,duration=50s` takes 16,784 M, which is 0.50% more than without the figures and 0.21% more than without the indexes.
In a full-load node's files, all that is not a page adds 6.0%, footers included.

The figures also make `bench`'s summaries a third larger. `bench` has no table of autonomous systems, no console and no questions, so their cost is not in this.

## The other goals

| goal | result |
|---|---|
| An alert within three minutes of 2% loss | 103 s, with generated traffic and real Prometheus. The link's page, its clients, `connections`, `--explain`, the reports and `ship` worked. [Real TCP](operator-trial.md) was not repeated |
| One address among 2 M open connections in a second | 39 of 40 questions. Thirty took under 0.06 s, and **one 1.01 s** |
| A week's report in two seconds | All 72, from a directory and from SeaweedFS |
| One address reads under 3% | 1.6% and 1.9%. **Not for a busy server,** [as before](look-ups.md#one-address) |
| It takes a twentieth of 0.6.0's CPU time, for the same rows | 1/68 to 1/88 from a directory. From SeaweedFS, 1/20 to 1/23 for an absent address, and **1/17 to 1/19 for a server with 29 rows**. The rows were the same |

The healthy half hour, the shippers' kills and the search among 300 M rows were not repeated.

### Every filter

[`compare.py`](experiments/look-ups/compare.py) on 30.6 M records, as tables, in CPU-seconds of one run. Two of it cannot run at once, since DuckDB locks `/dev/null`.

| | `records` | DuckDB 1.5.1 |
|---|--:|--:|
| `--address 10.33.0.0/16` | 8.61 | 11.85 |
| `--address 10.33.7.0/24` | 3.55 | 10.36 |
| `--address 10.33.7.9` | 0.15 | 10.69 |
| `--address 192.0.2.0/24` | 3.54 | 10.83 |
| `--address 198.18.158.55` | 7.64 | 11.78 |
| `--c2s-tap tap17` | 7.44 | 11.62 |
| `--endpoint 100.64.0.17:40000` | 0.18 | 10.96 |
| `--established` | 5.52 | 7.60 |
| `--from --to` | 0.37 | 0.69 |
| `--from --to --active` | 1.59 | 2.73 |
| `--handshake inferred` | 1.86 | 2.13 |
| `--handshake refused` | 8.53 | 12.90 |
| `--link tap0>tap1` | 0.41 | 12.76 |
| `--partial` | 0.24 | 0.58 |
| `--partial-scope own_taps` | 0.19 | 0.56 |
| `--path asymmetric` | 8.50 | 16.31 |
| `--port 22` | 9.56 | 14.79 |
| `--port 40000` | 0.98 | 9.80 |
| `--retransmitted` | 10.14 | 17.40 |
| `--s2c-tap tap17` | 4.67 | 7.42 |
| `--tap tap17` | 7.58 | 13.61 |
| none | 27.43 | 45.91 |

## Capture files

`many-files.py --seed 2144` on two cores, as multiples of 0.6.0's speed by CPU, and in brackets on the clock. They are medians of five.

| set | `analyze` | `demo` |
|---|--:|--:|
| `whole` | 2.60 (3.67) | **1.71** (1.99) |
| `small` | 2.99 (3.34) | **1.98** (2.22) |

`demo` [still misses](reading-files.md#third-result) twice the speed. Beside Argus, the two ratios that the manual rounds to 5.0 are both **4.95**.

## An established connection

The manual said 350 B, a figure from before 0.6.0. A real node had 936 to 956 MiB of tables for 2.21 M established connections and 59,000 half-open ones, or about 440 B each.
The plan for memory now uses that. Which fields grew was not traced.
