# Folding fast at the tap

Folding was [removed after a review](review-of-speed-work.md). What this page says of it describes 2c2e303 and earlier commits.

## Problem
The taps took 40% of all CPU, and the aim was to halve that. Folding makes it harder. It saves coding three packets in four, but every
packet must be compared with its predecessor. And with batches of 2 s a full tap has 400,000 directions, which no cache holds.
A throwaway probe had reached two thirds of the old cost, with unsafe x86 code, a hash in place of the key, and only generated frames.

**The result is 0.7 of ea96e91's cost, not 0.5.** Lone SYNs were slower, until [a later change](syns-at-the-tap.md).

## Method
One thread feeds each block of frames to two taps in turn, and times each by its CPU clock. The first 4 s and the generator are left out.
The machine was a shared Zen 4 without counters, whose speed changed fourfold within minutes. Separate runs were useless there, even
scaled by the generator's time. Two taps in one process agree to about 1% when the machine is calm, and to 5% when it is not.
`tap_speed` in `crates/slice/examples` times one tap on the same inputs.

## Result
Nanoseconds a packet from frames to slices, medians of three, at 0a940c5. ea96e91 has its batches of 250 ms, and no watch for darkness.

| traffic | ea96e91 | now | ratio | ratio with AVX2 only |
|---|--:|--:|--:|--:|
| one of `bench`'s taps | 49 | 35 | 0.71 | 0.76 |
| the same with a VLAN tag | 48 | 34 | 0.72 | 0.73 |
| under two MPLS labels | 78 | 49 | 0.63 | 0.64 |
| in GTP-U | 88 | 57 | 0.63 | 0.62 |
| a full tap, 1,024 shards | 55 | 39 | 0.71 | 0.70 |
| `nat` | 55 | 44 | 0.81 | 0.91 |
| `packets=10` | 68 | 66 | 1.00 | 1.01 |
| lone SYNs | 110 | 128 | **1.16** | **1.17** |

Frames that come one at a time, as from a pipe, give 0.89 in place of 0.71. The profile of the first row, with AVX2, in ns:

| parse | hash | guess | visit | judge | log heads | shards | options | join | sort | code |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 7.3 | 1.7 | 1.9 | 3.7 | 3.5 | 3.2 | 0.7 | 0.9 | 0.8 | 2.3 | 3.7 |

Fetching directions is not in it. Parsing runs at four instructions a cycle, so only fewer instructions can help it.

## Three designs
| design | ratio | commit |
|---|--:|---|
| code each packet at once, without folding | 1 | ea96e91 |
| scalar: sort each key, build a `Segment`, and call the rule on it | 1.13 | 182cfbf |
| vector loops over 128 packets, each fetching all its memory at once | 1.15 | not kept |
| **vector parsing, and three groups of packets under way** | 0.76 | 190c627 |

These ratios, and the first row of the next table, are from separate runs, scaled by the generator.

- **A packet is parsed to 32 bytes, with its endpoints unsorted.** Byte shuffles do it, and tables in place of branches on the IP
  version and the timestamps. Keys are sorted and hashed for their shard once a direction. All 36 bytes are compared for every packet.
- **The rule is one scalar function**, which the reference calls and the compiler vectorises over sixteen packets. For that it had to
  depend only on a direction's last three packets. What it remembers longer, the `Front`, changes only at heads. Nearly always that is level with the
  latest packet, so only a bit of it is kept, and the vector loop checks that it stays so.
- **A head goes to its shard's log with the end of the stretch before it.** So a log is only appended to, and read backwards once.
- **No new unsafe code but a second kind of prefetch.** `fearless_simd` compiles each loop for SSE2 up to AVX-512 and picks at run time.
  The tests run every level that the processor has against the reference, and the short way of parsing against the walk with every header bit flipped.
- **The watch for darkness costs one store a packet**, 0.3 ns. A connection has one note for bare ACKs and one for other packets, so nothing is read.

## Smaller steps
Each against the one before, on `bench`'s tap unless it says otherwise.

| change | effect | commit |
|---|--:|---|
| slots of four bytes; a miss no longer fetches a stranger's direction; keys sorted in registers | lone SYNs −19% | d930ef6 |
| the level front, groups of 64, shards assigned in a loop of their own | −4% | 3ea9174 |
| tags and UDP tunnels by the short way | GTP-U −26% | 912f4c7 |
| lengths from a table | −4% | dd9e3de |
| fetch to the second level early, and to the first just in time | −3.5% | 8baf6bd |
| spread the fetches over the judging | −1.5%, full tap −6% | 4f225b5 |
| tests of whole words, and a transposition for AVX2 | AVX2 −4% | 0890088 |
| buckets of eight slots | AVX2 −1%, full tap −8% | 8b28c3e |
| *not kept:* hashing sixteen keys at a time | +0.6 ns | |
| *not kept:* hash, guess and visit in one loop, and logs in shared blocks | +5% | `one-loop-and-blocks.patch` |
| *not kept:* writing heads past the cache, which is unsafe code | −2.5%, full tap +4% | `streaming-stores.patch` |
| *not kept:* our own SipHash, on eight keys at a time | lone SYNs −3% | `vector-siphash.patch` |
| *not kept:* no fetching of the logs' ends | +13% | |
| *not kept:* a bit that spares followers of an uneven front the slow path | none | |
| *not kept:* fetching the sort's targets | none | |

The patches are in `experiments/tap-folder`. The first applies to an early form of d930ef6, the second to 28fbd58, and the third to 0a940c5.

## Wrong guesses
- Counting instructions on paper promised 22 ns. The compiler's loops were half as long again, in spills and bounds checks.
- Cache misses were thought to be the cost. With a twentieth of the traffic, so that all fits the cache, the loops took nearly as long.
- The worst single items were stalls, again: a value put together on the stack and then copied. A `select` between two structs cost 3 ns
  a packet, and a struct with one byte of padding 4 ns a SYN. Neither shows in the source.
- A loop over lanes is vectorised well only if it touches local arrays of 32-bit words alone. Otherwise it gets checks for aliasing, or half the width.

## Sealing a long batch
A full tap's batch takes 100 to 120 ms to sort and code, and 200 ms the first time. Its rings hold about 200 ms. So a slower processor
would have lost frames every 2 s. A closed step is now sealed 250,000 items at a time between rounds of capture, and gives its memory to the next
step shard by shard (e36c5ac). A thread for it would have needed the memory twice. This is tested for equal bytes, but not on a real interface at that rate.

A full tap's open step took 430 MB more with batches of 2 s than of 250 ms. It has since been [bounded](open-batch.md).

## What is left
- A head costs about 35 ns from the log to the slice, so the rule's 0.27 heads a packet are over a quarter of the cost. Heads become `Segment`s only to
  become lanes again in the codec.
- A lone SYN writes 200 B and reads them back from main memory, where 250 ms of them once stayed in the cache.
- Checking frames sixteen at a time would save about 3 ns, but only on a link without UDP.
