# Coding stretches

Folding was [removed after a review](review-of-speed-work.md). What this page says of it describes 2c2e303 and earlier commits.

The lanes described here were later [packed by the bit](slice-layouts.md).

## Problem
The [first format](slice-codec.md) codes whole segments, 8 to a run, and sends its rare fields as varints behind a branch.
Folding and 2 s batches change the input. On `bench` a packet is now 0.032 runs and 0.28 items, and half of the items are
stretches. What is left after folding is the irregular part: 17% of the items have a jump in sequence, a SACK block or another
TTL, and a third follow a pause of over 131 ms. A stretch also stands for a count of packets that the books rest on.

The aim was 3 B a packet, and less time at both ends. **The bytes are missed:** `bench` sends 4.1 to 4.3.

## Options
`examples/codec_speed.rs` in `crates/slice` times the format alone. All builds ran at once on one core of a shared EPYC, so that
they suffered alike: alone, one build varied threefold. Times are ns a packet, the best of seven passes.

    cargo run --release -p crosstap-slice --example codec_speed -- 2000 96 fold full,scale=0.01,taps=14,duration=8s

| format | bytes | write | read | where |
|---|--:|--:|--:|---|
| version 1, the heads without their followers | 3.81 | 7.6 | 4.7 | 0209a84 |
| bit fields in a short and a full form | 4.04 | 8.4 | 6.2 | caef9b4 |
| lanes of whole bytes, in AVX2 intrinsics | 4.23 | 4.9 | 4.5 | 2aa3629 |
| **the same on `fearless_simd`** | **4.25** | **4.9** | **4.8** | `crates/slice` |
| and a list of layouts in each slice | 4.03 | 5.8 | 4.9 | `experiments/slice-layouts.patch`, on be25538 |

Version 1 would need another 0.8 B for the followers, or more. These reads build a reader for each run. A node now reuses its
readers, and so does the example: then the chosen format reads in 3.7. The check takes 0.3 in all. The rule for folding was
still being tuned, which explains the 0.02 B between the third and fourth rows.

| bytes a packet | version 1, heads only | bit fields | **lanes** | layouts |
|---|--:|--:|--:|--:|
| `packets=10` | 13.2 | 12.1 | 12.8 | 12.4 |
| lone SYNs | 41.9 | 35.7 | 38.2 | 37.2 |
| real Linux TCP from the lab, 813 k packets | 2.9 | 3.2 | 3.5 | 3.3 |
| the public captures, 47 k packets | 2.0 | 2.9 | 2.8 | 2.6 |
| `bench`, not folded | 6.8 | 6.8 | 7.6 | 6.7 |

In the two rows of real captures, the first two columns had 5 to 8% fewer items, from the earlier rule.

- **Bit fields** came from histograms of each field's difference, on generated and real traffic. I had reckoned with 100
  instructions an item. The compiler made about 300, many of them spills, and for whole segments it took twice the time of version 1.
- **Lanes** put eight differences in a vector, with four widths each, and store them by one shuffle from a table. Every lane has
  a width of four bytes, so one form serves all items, a run's first included. Only SACK blocks, changed marks and slow
  stretches are left behind a branch. It was chosen although it costs 0.2 B, since it saves 5 ns.
- **`fearless_simd`** reads 7% slower than the intrinsics. In return one source serves SSE, AVX2, AVX-512 and NEON, and two casts
  are the only unsafe code. Only the AVX-512 level of it was timed; a test shows that all x86 levels give the same bytes.
- **A list of layouts** names an item's eight widths by one byte in place of two. Their entropy is 6.8 bits, and a slice has
  about 310 different ones. It saves 0.22 B for 1.2 ns, counting 0.4 in the tracker, where the list is further away. Wire and
  commit are within their 6 B without it. It is the first thing to add if the network becomes the limit.

## Where the bytes are
One worker's share of `bench`, 4.3 B a packet in the slices sampled.

| part | bytes |
|---|--:|
| keys, and the runs' sizes | 0.55 and 0.08 |
| each run's first item, of which 0.44 are random sequence numbers and timestamps | 0.83 |
| later items: control 0.74, time 0.45, TSecr 0.23, ACK 0.21, the rest 0.45 | 2.07 |
| stretches | 0.76 |
| SACK blocks and other rare fields | 0.05 |

I had expected the keys to offer most, since servers are popular. Naming an endpoint that the slice has had before would save
0.04 B, so it was not built. zlib at level 1 takes 11% off a slice, which suggests that little more is to be had without loss. Reaching
3 B needs about 0.16 items a packet, or names that outlast a slice. Batches of 1 s take 4.95 B, and of 250 ms 7.6.

One guess did pay. Most hosts' TSval counts milliseconds, so the time since the last item predicts it: 79% of `bench`'s differences
become zero, against 29%. In the lab it is 73% against 65%. A host with another clock costs a byte more after a pause.

## Counting what a slice holds
| way | verdict |
|---|---|
| a total in the header, as the prototype had | believed, so a faulty tap could unbalance the books |
| decode everything at the check | exact, but it would double the 4 ns of reading |
| **a table of stretches, 6 bytes each, apart from the items** | the check adds it up within its 0.3 ns, and refuses an empty stretch or one with more packets than bytes |

The directory says how many stretches each run takes, and these must add up. A damaged control byte could still claim too many or
too few, so the reader hands out exactly the run's share: it ignores a claim when none is left, and forces one when only
stretches can remain. It also gives a stretch plain flags and keeps it inside the step. So damage inside an item changes values,
which no check could notice anyway, but never a count.

`crates/conntrack/tests/conntrack/damage.rs` and the `slice` fuzzer hand whatever passes the check to a tracker, and find every
packet in a record. The fuzzer ran for 7 minutes on each of two cores, 1.9 M inputs with assertions and no sanitiser, and found nothing.

## Old spools and agents
A spool's reader converts slices of version 1, so nothing else knows them. A plain reader of under 150 lines does that, and is
tested on a sample with every field in every width. An agent of 0209a84 was run against a new node, and a new agent against
an old node. Each ends with a message that names the cause.
