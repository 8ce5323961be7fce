# Accuracy before 0.9.0

The manual's page as it stood before it was measured again and shortened for 0.9.0. Its figures are of the builds that it names.

How close the inferred columns of [the record](../docs/record.md) come to a known truth. The figures [against the last release](#against-the-last-release) are of a455aa3a for 0.8.0 and of f09c788d for 0.7.0, those of the three sets there of 8aa17983, and the others of 007e2fb8. The [journal](accuracy-results.md) has earlier sets, one of them scenario by scenario.

## Captures that nothing was tuned to

No rule was changed for these captures. Release 0.6.0 read the same files.
The errors vary more from one set of captures to another than between these two builds.

    python3 tools/accuracy/fresh-captures/make.py DIR --seed 9771 --rtt-ms 15 45 --loss 0.012
    cargo run --release -p crosstap-accuracy -- --captures DIR

The first command needs root, Python 3.11, iproute2 and nftables. It runs Linux TCP between network namespaces, through a relay
that delays, drops and reorders packets and logs the truth. Its 20 scenarios include mirrors, NAT, clock offsets, spraying and
taps in series. The table sums three runs: that one, seed 9772 with 1 to 15 ms and 2% loss, and seed 9773 with 45 to 150 ms
and 0.5%. Timing varies, so a seed does not repeat exactly. A relay that is short of CPU spoils the RTTs, so these were made five
scenarios at a time, with `--only`. The machine was busy, so the RTT figures may be too low.

An error is the sum of absolute differences over connections and directions. crosstap runs with `--idle-timeout 60s`, not the
default of 18 s, so that each connection is one record.
tshark 4.0.17 and tcptrace 6.6.7 read the merged files with their default settings.

| 11,151 connections | truth | crosstap's error | 0.6.0's | tshark's | tcptrace's |
|---|--:|--:|--:|--:|--:|
| retransmissions | 18,984 | **410 (2.2%)** | 412 | 582% | 599% |
| the same, without the five scenarios with copies or clock offsets | 14,788 | 2.8% | | 57% | 61% |
| spurious ones, where not null; their truth is the retransmissions less the losses | 2,220 | 712 | 708 | | |
| reordered segments, where not null; 335 sprayed directions are null | 2,253 | 81 | 81 | 58,406 | 23,668 |
| `lost_before_tap` | 9,143 | 660 | 660 | | |
| `lost_between_taps` | 1,191 | 2 | 2 | | |
| `lost_after_tap`, where it is not null | 5,705 | 227 | 228 | | |
| bytes | 1.6 G | 1,218 | 3,111 | | |

Every connection has exactly one record. With `--complete` none is partial, as with 0.6.0. Without it, 2,013 are `unwatched`. Reports leave out 17 of
those, all in the scenario with capture gaps. So does crosstap's column, but not 0.6.0's. No column has more than two nulls beyond 0.6.0's.
Most of the other tools' error comes from copies and clock offsets, which they
do not expect. Most of crosstap's is [loss that leaves no trace](../docs/record.md#limits).

`rtt_min_us` is within 10% or 2 ms of the client kernel's minimum for 94.6% of established connections in the worst run, and 98.2% in the best. For uploads through a
queue, with and without TCP timestamps, `rtt_mean_us` is 30 to 33% off the kernel's smoothed RTT, as with 0.6.0. Without timestamps it [lacks that queue](../docs/record.md#limits).

## Against the last release

    cargo run --release -p crosstap-accuracy -- gate --seed 7101 --baseline OLD_CROSSTAP --program NEW_CROSSTAP

This has both builds analyse the same files: the lab captures, as they are and altered in eight ways, at four clock offsets, and nine kinds of generated traffic.
It fails if a column's error grows by more than a tenth (for `packets`: and by 1 in 10,000), if a share of close RTTs falls by over half a point,
or if over 1% of the directions lack a count that the baseline gave. Connections without one usable record, and nulls in `reordered`, count as errors.
It scores the records that reports can use. The files lack no time, so it also scores those that are left out for a seeming gap or as `unwatched`, and counts
both kinds as errors. With `--complete`, it gives that option to the new build.
It also lists each count whose error has grown, and each connection that has lost its usable record. With `--complete` no record is left out as `unwatched`, and all else is the same.

Against 0.8.0 the lab captures pass, and so does generated traffic with seeds 90210 and 31337. **On new captures (`--rtt-ms 10 60 --loss 0.012`) 2 cells of 190 fail with `--seed 9911`, and 5 with `--seed 9937`, to which nothing was tuned:**

| Case | 0.8.0 → now | Cause |
|---|---|---|
| Sprayed taps behind sprayed taps, 2 cells of either set | null `reordered` in 388 → 464 of 1,600 directions | A longer branch looks like reordering. 0.8.0 gave a figure where clocks that were 250 ms off hid the layers |
| The same with seed 9937, 2 cells | error in `spurious_retransmissions` 32 → 61, and in `lost_after_tap` 56 → 68 | A null counts as no error in these, and 0.8.0 had one in most long directions |
| Spraying, with seed 9937 | error in mean RTT 6,284 → 7,009 ms | 24 uploads bound only one of two clocks that are 250 ms off. Some means are then null, which counts as zero |

| error, 0.7.0 → now | captures | with a tap added in series | sprayed | with copies up to 49 ms late | generated | generated, with late copies |
|---|--:|--:|--:|--:|--:|--:|
| `packets` | 72 | 74 | 444 | 407 | 2 | 1,684 |
| `bytes`, in thousands | 0 | 0 | 13 | 52 | 2.6 | 33 |
| `retransmissions` | 97 | 126 | 234 | 187 | 441 | 1,554 |
| `spurious_retransmissions` | 500 → 498 | 204 | 691 → 692 | 580 → 586 | 175 → 174 | 222 → 229 |
| `reordered` | 0 | 0 | 22 | 19 | 30 | 38 |
| `lost_before_tap` | 157 | 184 | 259 | 157 | 2,101 | 2,088 |
| `lost_between_taps` | 0 | 1 | 1 | 8 | 5 | 9 |
| `lost_after_tap` | 225 → 223 | 83 | 421 → 422 | 325 → 331 | 22 → 21 | 71 → 72 |
| close `rtt_min_us`, % | 98.3 | 99.2 | 88.4 | 97.6 → 97.5 | 41.0 | 40.5 → 40.6 |
| records left out as `unwatched` | 18 | 18 | 18 | 18 | 1 | 1 |

Most generated connections are `midstream`, and have no RTT either way.

On these files the gate passes. In all, 185 counts that were wrong are right, and 80 that were right are wrong. The largest rise is in generated traffic with clocks 250 ms off, where the error in
`lost_after_tap` goes from 718 to 766. Where the captures' routes move to new taps halfway, reports leave
out 296 records as `unwatched`. The [journal](second-look-tracker.md) has comparisons with earlier releases.

For other captures, add `--only captures --captures DIR` and further such folders. **Three sets that nothing was tuned to each fail one or two cells of 190 against 0.6.0.**
A set is three runs like those above. One or two connections cause each failure, and at most 0.31% of the directions become null.

| Seeds | Cells that fail, summed over four clock offsets | 0.6.0 → 8aa17983 |
|---|---|--:|
| 9841 to 9843 | connections without a usable record, sprayed | 6 → 8 |
| | the same, with late copies | 18 → 20 |
| 9851 to 9853 | connections without a usable record, sprayed | 9 → 11 |
| | error in `lost_between_taps`, with a tap that merges frames; one direction is null | 80 → 150 |
| 9861 to 9863 | error in `bytes` | 23,807 → 26,719 |

The [journal](samples-proxies-and-the-gate.md) has the six sets that were traced. Generated traffic with seeds 9101 to 9103 fails [one to four cells](gate-against-0.6.0.md) each.

## Taps that are no plain series

A count can be off by a few packets or a retransmission. These are the bounds that the tests in `crates/tcp/tests/tcp/recounts.rs` hold:
how many of 300 random uploads have a whole record whose `packets`, `bytes` or `retransmissions` is wrong. The first figure is for clocks within 3 ms, and the second for
uncorrected clocks up to 120 ms apart. With those and bare headers, about 1 in 100 records with a move is `ambiguous`.

| | IP IDs | Timestamps alone | Neither |
|---|---|---|---|
| A mirror keeps 1 packet in 2 to 30 | 0, 0 | 0, 0 | 0, 0 |
| The TTL changes by one, at a tap on both sides of a router | 0, 0 | 0, 0 | 0, 0 |
| The route moves to other taps, with the same TTLs or others | 0, 0 | 0, 2 | 0, 0 |
| Sprayed taps stand behind sprayed taps | 0, 1 | 0, 2 | 0, 2 |
| A cell forwards segments in a handover | 0, 0 | 0, 1 | [all](../docs/record.md#limits) |

The wrong counts after a move and in layers are a [known issue](../docs/known-issues.md).
Beside a sampled mirror, 1 to 9 of 10,000 uploads have a wrong count, by headers and clocks. The tested bound is 1 in 1,000.
In `misreadings.rs`, `retransmissions` is off by one in about 1 of 25,000 uploads past a sampled mirror, and 1 of 50,000 handovers. The tested bound is 1 in 5,000.

## Rare misreadings

| Input | Wrong | Method |
|---|---|---|
| A dead link among taps with one TTL | 74 of 167,383 losses, in 15 of 30,000 connections. No sound link is blamed | [scripted outages](where-a-stall-stopped.md) |
| A route changes around a handshake | a sound link gets one lost segment in 4 of 30,000 | the same |
| A middle mirror drops 1 to 17% of the packets | 2 of 1,780 lossy directions name the sound link before it. The mirror dropped only their lost original. `report links` gives that one null, and the lossy one null or up to about a tenth too little | [Linux TCP, with 3% loss](who-neighbours-whom.md#a-mirror-that-drops-a-little) |
| A route flaps round a middle tap | None of 188 lossy directions that name a link names a sound one. That tap's links have a null loss, and the bypass is not listed | the same |
| The path MTU is below the MSS | [a loss count](../docs/record.md#limits) in 4 of 400 directions, and in 6 with 4% other loss | [Linux TCP through a relay](habits-of-linux-tcp.md) |

## Counting connections

    cargo run --release -p crosstap-verify --example accuracy -- silences,seed=201

Seeds 201 to 203 each have 205,000 connections in 525,000 records, with silences of up to five minutes.
`resumed_from IS NULL` counts 0.27 to 0.32% too many in `analyze`, and no two connections are taken for one. The excess is handshakes that
were already backing off when the run began, apart from 4 records in the three runs, which are `ambiguous`.

`report asymmetry` has exactly the paths of the joined records.

## Other checks

Give these to `cargo run --release -p crosstap-accuracy --`. They read captures that are not in the repository, from `--captures DIR`.

| Argument | Checks | Result |
|---|---|---|
| none, or `columns` | the lab captures, against which the rules were developed | 24 of 2,772 retransmissions wrong; taps and bytes exact; reports leave out 4 of 2,706 records as `unwatched` |
| `variants` | the same with shifted clocks, more taps and mirrors | about 1% of retransmissions wrong in series, 3% under spraying, and 2% with copies that are up to 49 ms late |
| `public` | 34 files from other tools' test sets | tshark's packets and bytes in all; [nine are classified differently](public-captures.md) |
| `check SCENARIO SINK` | what a cluster exported for one scenario, fed with `--complete` | |
