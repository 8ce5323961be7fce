# Batches and spans

The code calls such a span a *train*, and keeps the word *span* for a stretch of time.

**The tracker takes packets in batches of columns, and ordinary packets many at a time, with the same records.** One large connection
costs 0.4 of what it did. In `bench` the gain only pays for the smaller slices and for the rules added since 0.6.0: analysis there takes
as long as before, where the aim for a node was 0.70.

## Problem
In 80ce08a3 the fast path and the merging of taps were about half of a worker's analysis. Each packet cost about 300 instructions,
although 96% only move two numbers on. [Folding](folding.md) had removed that cost at the tap, and gave wrong records.

## Design
- **A batch** (`packet/src/batch`) holds keys, each as *lanes* in columns of 32-bit numbers. Readers in `slice` fill it, from slices or from `analyze`'s runs.
  A key of under 8 packets comes as whole segments. One that is too long is cut in time order, and goes on in the next batch.
- **Order is a column of its own, and only compared.** So no number of taps, length of step or crowded microsecond needs another path through the tracker.
- **A span** (`tcp/src/train`) compares each packet with the one before it in its lane, shows the timing only the packets that may concern it,
  and updates the state once. It has filters, and no rules: a shorter span changes nothing.
- **A streak** (`conntrack/src/track/siblings/streak.rs`) gives spans to one of several connections on a key, while its numbers are such that no other could fit them.
- `Connection::observe` is the one way in. The old fast path is gone, and the short cut for milestones takes single packets.

## Method
A throwaway program feeds each version's own slices to two trackers with deltas, in steps of 2 s from 14 taps, and times `Tracker::analyse`.
That includes decoding and patches. It leaves out the check, expiry, export and the network.

The machine was a Zen 5 with three times more work than cores. One program's time varied twofold from minute to minute. So the versions ran
**at once on one core**, each reading its own CPU clock. Such ratios mostly repeat within 3%, and at worst within 12%.
Instructions are callgrind's, with AVX2, for the tracker without the reader. The tables are far smaller than at full load.

## Result
Time at 2b21b073 over that of 80ce08a3, in three runs on a seed that was not used for tuning:

| traffic | 80ce08a3, ns a packet | AVX-512 | AVX2 alone | aim |
|---|--:|--:|--:|--:|
| `full,scale=0.0002`, as in `bench` | 59 to 73 | **1.00 to 1.03** | **1.02 to 1.07** | 0.70 |
| `full,scale=0.0001,packets=60` | 67 to 98 | **1.05 to 1.16** | **1.10 to 1.17** | 0.77 |
| `full,scale=0.00005,packets=10` | 102 to 105 | **1.24 to 1.29** | **1.22 to 1.26** | 1 |
| `lone-syns,pps=50k` | 173 to 188 | 0.79 to 0.91 | 0.78 to 0.91 | 1 |
| `nat,pps=50k` | 211 to 228 | 0.81 to 0.84 | 0.85 | 1 |
| `elephant,elephant=10G` | 27 to 44 | 0.38 to 0.41 | 0.42 to 0.44 | 1 |

Bold figures miss the aim, which was set for whole processes and not for this call. The profile of the first row, in ns a packet:

| | 80ce08a3 | now |
|---|--:|--:|
| decoding, and before also merging | 22 | 29 |
| ordinary packets and milestones | 33 | 23 |
| *finding spans and updating the state* | | *11* |
| *timing within spans* | | *6.5* |
| *single packets, and taking them from lanes* | | *5.7* |
| the general path's five largest functions | 8.7 | 10.1 |
| patches | 4.9 | 6.3 |

The forecast of 0.70 assumed a decoder of 3 ns, and came from a Xeon. With 10 packets a connection, the reader takes about 58 ns for 37, and the inference 25 for 29.

**Why spans are not cheaper.** They take 95% of `bench`'s packets, but 100 packets still have 1.25 keys, 2.35 spans, 2.6 packets for the general path,
and 17 that really start or end an RTT sample, since a flight has about 13 packets. Those costs do not shrink with wider vectors. In an elephant they are rare, and the tracker
takes 3.5 ns a packet. No instruction of the spans has over 0.3% of the profile.

## Each change by itself
In the order of the rows, on the first row's traffic unless another is named.

| change | effect | kept |
|---|---|---|
| the timing's search compiled for each state of the sample, spans at one vantage compiled apart, and fingerprints compared once; not measured apart | spans from 162 instructions a packet to about 122 | yes |
| streaks, with the row above | `nat` from 2,340 instructions to 1,166 | yes |
| no fast path beside the short cut | instructions −1%; +1% with 10 packets; +5% in `nat` | yes |
| no span during a handshake, or with under 3 packets a lane | instructions 0%; −3% with 10 packets; −7% in `nat` | yes |
| keys sorted by shape within a batch, and single SYNs taken at once | time 0%; −2% with 10 packets; −8% for lone SYNs | only the SYNs |
| keys sorted by shape over the whole step, before decoding | time −5%; −10% with 10 packets | yes |
| batches of 12,000 or 1,024 slots, for 4,096 | time +5% and −1% | 2,048 |
| the whole batch classified in one pass, not lane by lane | time −1%, and the comparison is plain scalar code | yes |
| a span tried at once when a packet stands at its stream's edge | time −1% | yes |
| short keys' bytes fetched ahead | time −4% with 10 packets, −5% for lone SYNs | yes |
| a repeated SYN's entry fetched ahead | time −1% with 10 packets, +1% for lone SYNs | yes |
| a third copy of the spans, for [two vantages](experiments/spans/two-vantages.patch) | time +2% | no |
| one copy for any number of vantages | time +1% | no |
| [rare timing events out of line](experiments/spans/rare-timing-apart.patch) | time +1% | no |
| spans for the one vantage that a route change leaves | time 0%; −8% on the lab's `route-change`, +4% on two others. **Its state differed from the general path's**, because the vantage was looked for again after the timing had moved the direction's numbers | [later](cost-of-missing-taps.md) |

The patches apply to 2b21b073.

Two mistakes. Keys were first sorted by what the index says of them, which let the order of records depend on the hash key: a test found that.
And spans first expected one lane for each vantage, while the codec cuts a long run into pieces: elephants got no spans until only the earliest lanes were searched.

Not built: a short path for retransmissions, which would write their rules twice, and spans at parallel taps or behind a mirror that keeps the TTL.

Five later changes to [the reader](column-codec.md#the-reader-beside-a-tracker) took off 0 to 3%, so the aims are still missed.
With 10 packets a connection the profile before them was flat: the reader's loop had 8% of the thread, and no other function of the program over 4.2%.

## Equality
`tcp/tests/tcp/trains.rs` compares the whole state with the general path's after each call, with random cuts and on every instruction set. Its input is long transfers with
skew and damage, mirrors, spraying, nonsense, generated traffic and the lab captures. It also passed 25,000 seeds.
Seven terms were removed from the filters, one at a time, and it failed each time. `unclaimed.rs` failed when a sibling's reach was halved, but not when it was one too short.

Records and bookings have the same digests as 65e8591a's on the 13 lab captures and 12 generated inputs with skew, loss, damaged frames, NAT and elephants, 24 M packets in all.
Two fields that bookings have gained since were left out.

## Memory
A batch's columns take 836 KiB, of which an eighth is touched unless a key is long. Budgets set 1.3 MiB aside for each thread.
Near a node's least budget that reserve shrinks to nothing, so that no budget that was accepted is now refused.
