# A node's profile is flat

**The aim was to take a node from 113 ns a packet in `bench` to 65. It is missed: some twenty attempts gave 0.93 together.**

## Profile
`perf record crosstap bench` at de6b3e10, on six cores of a busy Zen 5, where the nodes took 91 ns. The workers' parts are rounded.

| part | ns a packet |
|---|--:|
| decoding: the loop 11, heads and transposing 4 | 15 |
| spans: timing 5, at taps in series 5, at one tap 2, the rest 1 | 13 |
| the general path; single packets | 8; 4 |
| patches and deltas | 7 |
| bookings, records, summaries and Parquet | 10 |
| look-up, copies, the allocator, page faults, and functions under 0.3 ns each | 19 |
| other threads | 15 |

A hundred packets have 1.2 keys, 3.7 lanes, 2.3 spans, 1.7 single packets and 2.7 for the general path. Of those, 1.2 belong to a loss, and about
one to connections that were picked up midway or cross parallel taps. No kind is over a seventh of them, so a short path for one would save under 1 ns.

Halving the traffic took the network threads from 12 to 19 ns. So 7 ns of theirs is fixed: a node wakes 200 times a second, with cold caches.

**Roofline.** A worker runs 510 instructions and 43 branches a packet (callgrind, AVX2). A core had 3.56 GHz, and a mispredicted branch took 8.5 ns.
The large functions run at 1.8 to 2.9 instructions a cycle. At 4, a worker would take 36 ns. Receiving and decrypting take about 3.
So 65 ns on the machine that showed 113 would need half the instructions, or hardly any stall.

**The idle machine.** There the workers took 97 ns against 76 here, and most functions were slower by a like factor of 1.2 to 1.5. No thread spins, and a task
takes 12 ms, which is too long for a change of core to matter. The same program took from 52 to 75 ns on different cores in the same minutes. So the
likely cause is the host, which shares cores with other machines. That was not proved.

## Method
A throwaway program replays stored slices of `full,scale=0.00167,taps=14,duration=50s` through 16 trackers, deltas and an exporter. It is built with thin LTO.
The versions ran at once on one core, on two to four cores. Ratios mostly repeat within 1%, so **the smaller rows are not proved**.
Every change that was kept left the digests of records, bookings and deltas equal on eight kinds of traffic.

## The decoder
| attempt | worker's time | one elephant | kept |
|---|--:|--:|---|
| Two dependent loads for a symbol, not three, from entries of 16 bits | 0.99 | 0.85 | yes |
| With that, a packet's fields are worked out during the next one's look-ups | 0.975 | 0.79 | yes |
| Contexts indexed by kind first, which saves an addition in the chain | 0.99 more | | yes |
| **[Two passes](experiments/flat-profile/two-passes.patch)**, on de6b3e10: symbols first, then fields and columns through all of a key's lanes in one loop | 1.025 | 1.03 | no |
| [Entries of 32 bits](experiments/flat-profile/wide-entries.patch) that need no unpacking, on 2e8ae0dc | 1.02 | 0.93 | no |
| [Transposing a whole key at once](experiments/flat-profile/transpose-by-key.patch), on 2e8ae0dc | 1.00 | | no |

I had expected 28 cycles a packet from two passes, for 43. They took 26 and 17. The first waits for its table, which misses the first-level cache, and in one loop
the second had filled that wait. The wider entries show the same: fewer instructions help an elephant, and the larger table hurts mixed traffic.
Two pieces in turn were not built. One already needs more registers than there are, and I estimate the gain at under 2 ns.

## The rest of a worker
| attempt | `full` | `packets=10` | kept |
|---|--:|--:|---|
| A thread reuses the boxes that a hole takes and frees. In a node the allocator fell from 2.6 to 2.1 ns. | 0.99 | 0.99 | yes |
| A change is compared with vectors and written in place | 0.99 | 0.99 | yes |
| Short pieces fetched further ahead and at both ends; a record's taps without calls | 0.99 | 0.98 | yes |
| Summaries written without a call for each number, at 140 taps | 1.00 | | no |
| Prefetches that spare the outer caches | 1.00 | 1.00 | no |
| A key's columns fetched into the first-level cache | 1.00 | 1.01 | no |
| Batches of 680 or 5,460 slots, for 2,048 | 1.01 | 1.01 | no |
| Keys sorted also by whether two taps have as many packets | 1.00 | 1.00 | no |
| Twice the room for retransmitted runs in place | 1.00 | 1.00 | no |
| The timing's references as separate arguments, so that they cannot alias | 1.00 | 1.00 | no |
| The timing searches 32 slots at a time | 1.01 | | no |
| `x86-64-v3`; conditional moves left alone by LLVM; more of them | 1.01; 1.01; 1.00 | 1.01; 1.03; 1.03 | no |
| One code generation unit | 0.99 | 1.02 | no |

## Whole nodes
These are `bench` at half its scale with 48 shards, side by side.

| attempt | result | kept |
|---|---|---|
| A node far below its budget reads its size less often | that thread 0.7 → 0.1 ns | yes |
| A buffer under TLS, which reads 4 KiB at a time | `recvfrom` 1.23 → 1.22 ns, and more copying | no |
| One network thread, not two | 78 and 84 ns, against 78 and 87 | no: it could hold Raft up |
| mimalloc reclaims a page on a free; it keeps full pages | the allocator 2.6 and 2.8 ns, against 2.4 | no |
| One worker, as a bound on keeping shards to their threads | the allocator 1.9 ns | |

With all that was kept, at b3cf9404, the nodes took 78 and 87 ns, against 84 and 94 beside them.

## Against 80ce08a3
Packets per CPU-second at d6cac6ad, agents included, with seed 6107. The machine was overloaded, and several runs fell behind and sent again, so their bytes and memory say nothing.

| traffic | ratio | required | how |
|---|--:|--:|---|
| `bench` | **1.34, 1.28, 1.23** | 1.4 | alternately; the nodes took 87, 80 and 92 ns, against 103, 92 and 101 |
| `bench`; with AVX2 alone | **1.24, 1.30; 1.22, 1.26** | 1.4 | side by side, as are the rest |
| `scale=0.005,packets=60` | **1.13** | 1.3 | |
| `scale=0.003,packets=10` | **0.99** | 1 | the nodes took 354 ns, against 320 |
| `lone-syns,pps=300k` | **0.98** | 1 | |
| `nat,pps=500k` | 1.13 | 1 | |
| one elephant | 1.52 | 1 | |

An earlier run with `packets=10` ended without a result, and its message was not kept. Four more with that seed passed their checks, one of them on a single core.

`scripts/same-records.py --cluster` gives the same answers for all 268 inputs at 82064674 as at a9674cc4 with the seven earlier changes to the nodes' speed reverted.
