# Accuracy, scenario by scenario

The full tables of commit 8899978. The [manual's totals](../docs/accuracy.md) are of a later set. At a857f64 the fresh captures' errors are the same but for
`reorder-and-loss` (62 retransmissions), the RTT under `spraying` (94.5%) and the `lost_` columns. The altered captures' newer figures are in
[copies](telling-copies.md#tracing-the-rest-155a91a-23943c5) and [round trips](timing-round-trips.md).

crosstap runs with `--idle-timeout 60s`. tshark 4.0.17 and tcptrace 6.6.7 read the merged files with their default
settings. The columns `retransmissions` and `reordered` are the truth. The three after each are **that tool's error**,
summed as absolute values over connections and directions. `RTT close` is the share of established connections whose
`rtt_min_us` is within 10% or 2 ms of the client kernel's minimum. A null counts as zero, or as not close.

## Captures that nothing was tuned to

    python3 tools/accuracy/fresh-captures/make.py DIR --seed 7121 --rtt-ms 15 45 --loss 0.012
    cargo run --release -p crosstap-accuracy -- --captures DIR

The first command needs root, Python 3.11, iproute2 and nftables. It runs Linux TCP between network namespaces, through a
relay that delays, drops and reorders packets and writes the taps' files and the truth. Mirror copies, gaps, clock offsets
and GRO are applied to the files. Timing differs from run to run, so a seed does not repeat its figures exactly. A relay
that is short of CPU spoils the RTTs: on a busy machine, start each scenario by itself, with `setsid` and `--only`.

The table sums three runs: the one above, seed 7122 with 1 to 15 ms and 2% loss, and seed 7123 with 45 to 150 ms and 0.5%.

| scenario | retransmissions | crosstap | tshark | tcptrace | reordered | crosstap | tshark | tcptrace | RTT close, worst run |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| asymmetric-clean | 308 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 98.2% |
| capture-gaps | 16 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 96.5% |
| clock-offset | 1379 | 0 | 26133 | 0 | 0 | 0 | 295 | 0 | 94.0% |
| congestion | 3057 | 40 | 2130 | 3046 | 0 | 0 | 2089 | 3005 | 99.0% |
| idle-and-keepalive | 27 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 100.0% |
| loss-after-tap | 2039 | 0 | 866 | 0 | 0 | 0 | 866 | 0 | 97.0% |
| loss-before-tap | 1455 | 78 | 689 | 1276 | 0 | 1 | 593 | 1175 | 98.5% |
| mirror-lower-ttl | 537 | 1 | 23003 | 24127 | 0 | 0 | 1260 | 0 | 98.0% |
| mirror-same-ttl | 596 | 0 | 19267 | 20115 | 0 | 0 | 1049 | 0 | 98.5% |
| nat-port-reuse | 84 | 43 | 46 | 69 | 0 | 0 | 0 | 0 | 96.5% |
| nat-with-loss | 695 | 78 | 383 | 454 | 0 | 1 | 295 | 347 | 96.5% |
| offload-gro | 575 | 0 | 285 | 68 | 0 | 0 | 217 | 0 | 98.5% |
| one-way | 682 | 0 | 179 | 0 | 0 | 0 | 179 | 0 | 90.1% |
| reorder-and-loss | 1583 | 61 | 497 | 633 | 574 | 52 | 443 | 546 | 97.0% |
| reorder-before-tap | 748 | 6 | 84 | 0 | 1554 | 27 | 116 | 53 | 97.5% |
| route-change | 414 | 0 | 2854 | 0 | 0 | 0 | 189 | 0 | 98.5% |
| series-skewed | 1204 | 0 | 25211 | 25655 | 0 | 1 | 13737 | 583 | 95.0% |
| spraying | 1122 | 5 | 376 | 0 | 0 | 0 | 13714 | 13336 | 98.0% |
| taps-in-series | 765 | 0 | 8103 | 30208 | 0 | 0 | 22200 | 0 | 97.5% |
| upload-through-queue | 4293 | 9 | 1941 | 4293 | 0 | 0 | 1932 | 4284 | 100.0% |
| all | 21579 | 321 | 112047 | 109944 | 2128 | 82 | 59174 | 23329 | 97.6% |

crosstap's error is 1.5% of the retransmissions. Most of the other tools' comes from copies and clock offsets, which they
do not expect. Without the six scenarios that have those (`clock-offset`, `route-change`, the mirrors and the series), the
errors are 1.9%, 45% and 59% of 16,684.

All 11,145 connections have exactly one record, and none is partial. Of 1.6 G bytes 2,963 are wrong, nearly all under
spraying. Most retransmission errors are losses that leave no trace. Behind the NAT these are mainly
repeated SYNs that were given another port, so that each is the first packet of its record.

In `upload-through-queue` the kernel's smoothed RTT is a truth for `rtt_mean_us`:

| uploads | the kernel's mean | crosstap's | error |
|---|--:|--:|--:|
| 45 with TCP timestamps | 127 ms | 108 ms | 15% |
| 27 without, whose queue cannot be seen | 121 ms | 33 ms | 73% |

## Three commits on one new set

Seeds 8301 to 8303 were made after the changes to links, handovers and bookings. Two sets differ more than two commits do: the set above
had 2,963 wrong bytes and 82 wrong reorderings. So commits are compared on the same files.

| error in | truth | 0209a84 | 47afa8c | 78f12a9 |
|---|--:|--:|--:|--:|
| retransmissions | 21,506 | 328 | 328 | 328 |
| reordered | 2,563 | 146 | 146 | 146 |
| `lost_before_tap` | 9,773 | 721 | 721 | 721 |
| `lost_between_taps` | 1,124 | 2 | 6 | 1 |
| `lost_after_tap` | 6,193 | 420 | 365 | 360 |
| bytes | 1.6 G | 109,242 | 109,242 | 109,242 |

The nulls and the RTTs are the same in all three. The last column's [change](dead-links.md#the-second-round-say-only-what-was-seen) was
made after looking at three directions of this set, so its two `lost_` figures are no longer untuned. In `variants` it also took
the false loss between sprayed taps from 22 to 9. Two figures there are worse than at 0209a84: `lost_between_taps` in series, 5 for 2 of
1,974, and with merged frames, 16 for 14.

A first try made all 20 scenarios at once on three cores, and only 86% of its RTTs were close. Five at a time gave 98.7%.

## The last set with folding

Seeds 6101 to 6103, at 7a11832, and at 78f12a9 for the uploads.

| 11,125 connections | truth | crosstap's error | tshark's | tcptrace's |
|---|--:|--:|--:|--:|
| retransmissions | 20,834 | **324 (1.6%)** | 567% | 567% |
| the same, without the six scenarios with copies or clock offsets | 16,326 | 2.0% | 41% | 59% |
| spurious ones, where not null; their truth is the retransmissions less the losses | 2,361 | 792 | | |
| reordered segments, where not null; 317 sprayed directions are null | 1,954 | 84 | 61,134 | 23,682 |
| `lost_before_tap` | 9,669 | 453 | | |
| `lost_between_taps` | 1,034 | 0 | | |
| `lost_after_tap`, where it is not null | 6,733 | 227 | | |
| bytes | 1.6 G | 0 | | |

Every connection has exactly one record, and none is partial. Most of the other tools' error comes from copies and clock offsets, which they
do not expect. Most of crosstap's is [loss that leaves no trace](../docs/record.md#limits).

`rtt_min_us` is within 10% or 2 ms of the client kernel's minimum for 98.9% of established connections in the worst run. For uploads through a
queue, `rtt_mean_us` is 17% off the kernel's smoothed RTT with TCP timestamps, and 66% below it without.

## Two sets without folding

Seeds 9401 to 9403 showed [a fault in counting D-SACKs](bugs/w5-dsack-of-several-segments.md), which the totals hid: other scenarios had gained more than three had lost.
It took the gate's list of spoiled counts to see it. Since the fix was made on that set, the manual's figures are of another, seeds 9501 to 9503.

| error in seeds 9401 to 9403 | truth | 0209a84 | before that fix | e961ec6 |
|---|--:|--:|--:|--:|
| retransmissions | 18,891 | 334 | 334 | 334 |
| spurious ones | 2,071 | 716 | 710 | 664 |
| reordered | 1,828 | 68 | 68 | 68 |
| `lost_before_tap` | 8,955 | 628 | 628 | 628 |
| `lost_between_taps` | 722 | 0 | 0 | 0 |
| `lost_after_tap` | 6,396 | 300 | 285 | 247 |
| bytes | 1.5 G | 1,143 | 1,143 | 1,143 |

In each build, two of the 11,130 connections are split into partial records in `capture-gaps`, and there are three stray `midstream` records behind the NAT. The worst run has 96.2% of its RTTs close.

Each build's sink was scored with `check`, and the nulls were counted with DuckDB. Only one column's nulls differ: the list `c2s_lost_between` is null in 8 more records of this set, and in 12 more of the manual's.

## The lab captures

    cargo run --release -p crosstap-accuracy

The lab captures are Linux TCP over emulated asymmetric routes, at two or three taps. The truth comes from the senders'
kernels and from the links' log of every packet. The rules were developed against them.

| scenario | connections | retransmissions | crosstap | tshark | tcptrace | reordered | crosstap | tshark | tcptrace | RTT close |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| asymmetric-clean | 240 | 102 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 99.0% |
| capture-gaps | 240 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 99.2% |
| clock-offset | 240 | 470 | 0 | 9681 | 0 | 0 | 0 | 171 | 0 | 100.0% |
| idle-and-keepalive | 60 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 100.0% |
| loss-after-tap | 240 | 470 | 0 | 250 | 0 | 0 | 0 | 250 | 0 | 100.0% |
| loss-before-tap | 240 | 613 | 15 | 328 | 590 | 0 | 0 | 306 | 566 | 99.6% |
| mirror-duplicates | 240 | 295 | 0 | 15391 | 15423 | 0 | 0 | 173 | 0 | 99.2% |
| nat-port-reuse | 246 (tcptrace 249) | 12 | 9 | 9 | 12 | 0 | 0 | 0 | 0 | 99.6% |
| offload-gro | 120 | 69 | 0 | 37 | 2 | 0 | 0 | 35 | 0 | 100.0% |
| one-way | 240 | 228 | 0 | 80 | 0 | 0 | 0 | 80 | 0 | 95.3% |
| reorder-before-tap | 240 | 226 | 0 | 5 | 0 | 652 | 0 | 9 | 4 | 99.2% |
| route-change | 120 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 100.0% |
| taps-in-series | 240 | 287 | 0 | 2146 | 16226 | 0 | 0 | 14110 | 0 | 98.8% |
| all | | 2772 | 24 | 27927 | 32253 | 652 | 0 | 15134 | 570 | 99.2% |

crosstap's connections, taps and bytes are exact in every scenario, as are `gap_bytes` and `zero_windows`. Its
retransmission errors are undercounts: a first transmission that never reaches a tap may leave no hole. The subcommand
`columns` prints the error of every column.

To check what a cluster exported for a scenario's captures:

    cargo run --release -p crosstap-accuracy -- check CAPTURES/lab/taps-in-series SINK

## Where the loss happened

The subcommand `columns` compares the `lost_` columns with the links' log of dropped segments. Directions whose
`lost_after_tap` is null are left out of its row.

| error in | fresh captures | lab |
|---|--:|--:|
| `lost_before_tap` | 630 of 10,037 | 39 of 614 |
| `lost_between_taps` | 21 of 1,284 | 0 of 282 |
| `lost_after_tap` | 304 of 6,580 | 37 of 1,253 |

## Other clocks and more taps

    cargo run --release -p crosstap-accuracy -- variants

This alters the lab captures in ways that keep their truth. Each row sums the scenarios at seven clock offsets from -250
to +250 ms, given to the added taps or else to the last one.

| change | error in bytes, of 2.3 to 2.9 G | in retransmissions | in reordered | RTT close |
|---|--:|--:|--:|--:|
| clocks only | 0 | 169 of 19,404 | 0 of 4,564 | 98.3% |
| a second tap in series, with TTL and MSS rewritten | 0 | 220 of 19,404 | 20 of 4,564 | 99.2% |
| the same, merging segments (GRO) | 0 | 220 of 17,339 | 20 of 4,564 | 99.1% |
| the same, missing 2% of the packets | 5,792 | 238 of 19,404 | 22 of 4,564 | 99.0% |
| packets sprayed over two taps | 55,348 | 544 of 15,318 | 619 of 4,562 | 79.2% |
| a route change halfway | 0 | 177 of 15,330 | 7 of 4,564 | 98.8% |
| every packet twice, with the same TTL | 203,374 | 491 of 19,404 | 0 of 4,564 | 98.2% |
| the same, merged by GRO | 1,036,300 | 1,364 of 17,339 | 21 of 4,564 | 98.3% |
| the same, 1 to 49 ms late | 5,348,795 | 4,524 of 17,339 | 1,680 of 4,564 | 97.2% |

Every connection has one record that is not partial, except 38 of 15,582 under spraying. Late copies are
not always found, and a direction in which they are missed counts most of its segments as resent.

## Public captures

    cargo run --release -p crosstap-accuracy -- public

All 34 files, from the test sets of Zeek, Arkime, nDPI, PcapPlusPlus, tcptrace and Wireshark, give the packets and bytes
that tshark counts, and with a timeout longer than their silences the same connections. In nine of them the
classification differs from tshark's; [the journal](public-captures.md) says why for each.

## Generated traffic

    cargo run --release -p crosstap-verify --example accuracy -- PROFILE

A connection is right if it has exactly one record, with exactly its sightings and taps, or if its records are
marked partial.

| profile | connections | wrong | partial |
|---|--:|--:|--:|
| `carrier,seed=7401,duration=40s` | 182,537 | 0 | 3 |
| `carrier,seed=7402,duration=40s,clock-skew=250ms` | 182,832 | 0 | 31 |
| `nat,seed=7403,duration=20s` | 672,828 | 0 | 23 |
| `nat,seed=7404,duration=20s,clock-skew=250ms` | 674,468 | 0 | 137 |
| `elephant,seed=7405,duration=5s` | 55,472 | 0 | 0 |

In `nat` every port is reused, a quarter of them with a nearby ISN.

## The set of e961ec6

Seeds 9501 to 9503, with the settings of the manual's three runs. The errors were the same at ace5a20.

| 11,141 connections | truth | crosstap's error | at 0209a84 | tshark's | tcptrace's |
|---|--:|--:|--:|--:|--:|
| retransmissions | 23,476 | **368 (1.6%)** | 368 | 458% | 456% |
| the same, without the six scenarios with copies or clock offsets | 18,511 | 2.0% | 2.0% | 40% | 61% |
| spurious ones, where not null; their truth is the retransmissions less the losses | 2,779 | 1,148 | 1,205 | | |
| reordered segments, where not null; 307 sprayed directions are null | 1,999 | 57 | 57 | 54,891 | 25,036 |
| `lost_before_tap` | 11,716 | 1,012 | 1,012 | | |
| `lost_between_taps` | 1,196 | 0 | 0 | | |
| `lost_after_tap`, where it is not null | 7,040 | 253 | 315 | | |
| bytes | 1.6 G | 0 | 0 | | |

Every connection has exactly one record, and none is partial. Each count and RTT is null as often as at 0209a84. Most of the other tools' error comes from copies and clock offsets, which they
do not expect. Most of crosstap's is [loss that leaves no trace](../docs/record.md#limits).

`rtt_min_us` is within 10% or 2 ms of the client kernel's minimum for 97.9% of established connections in the worst run. For uploads through a
queue, `rtt_mean_us` is 16% off the kernel's smoothed RTT with TCP timestamps, and 66% below it without. These are the same at 0209a84.

## The set of 958983f7

Seeds 9711, 9712 and 9703 had 11,134 connections. The error in retransmissions was 316 of 20,780, or 1.5%, and 0.6.0's was 321.
