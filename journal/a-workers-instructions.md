# A worker's instructions

**The aim was a third off a worker's time. It is missed: the gain is 5 to 8%, and the count went from 767 to 709 instructions a packet.** 0.8.0 has 678.

## Problem
The fixes since 0.8.0 had made nodes a fifth slower, and busy ones [need 90 ns a packet where they took 125](where-the-time-goes.md#after-counting-late-and-one-budget-for-the-link).

## Method
[`lab.patch`](experiments/data-path/lab.patch), brought up to date, replays stored slices through trackers, deltas and an exporter. Callgrind counts it with AVX2, from the start of `full,scale=0.0002,taps=14,duration=30s`.
Times are from shards of real size. The versions ran at once on one core, on each of four, of a virtual Xeon whose host was busy: the same program took from 97 to 161 ns.
Digests of the records, the bookings and the deltas were equal across each change, but for the deltas where their form changed.

## Profile

| part | instructions a packet | events in 100 packets | each |
|---|--:|--:|--:|
| the general path, with the ledger | 200 | 3.9 | 5,100 |
| trains, without timing | 120 | 2.6 | 4,700 |
| timing in trains | 61 | | |
| decoding | 143 | 100 | 143 |
| patches and deltas | 65 | 1.9 | 3,400 |
| the sweep's bookings | 44 | 0.5 | 9,600 |
| single packets | 21 | 4.8 | 430 |

After the first seconds, 2.6 packets in 100 take the general path. Half of those open or fill a hole, and a quarter have an open ledger, mostly at parallel taps.

**Roofline.** At [0.07 ns an instruction](column-codec.md), 709 take 50 ns. A third less time thus needs about 510, and decoding, trains and timing alone have 300.

**It waits for code more than for data.** With 32 KiB caches, callgrind has 27 misses a packet for instructions, and 4.5 for data. One sighting at several taps runs through more code than that cache holds.
Flushing all memory from the caches before each step changed the time by under 2%, though the host's other tenants may have flushed it already. Outside the decoder, no one instruction has over 0.4% of the samples.

## Each change

| change | instructions | time |
|---|--:|--:|
| A train's lengths by vectors, not one by one; the census in place; the ledger's search skips unlike entries | -41 | |
| Acknowledgements that say nothing of a resent frame take the short cuts | -2.5 | 0.93 to 0.96 with the above |
| One code generation unit for each of a worker's crates | -12 | 0.98 |
| A connection's further boxes are fetched ahead; summaries are written without a call for each number; patches compare only the groups that exist | -2.4 | 0.995 |
| A recount stores only the parts that it has; the ledger asks less | -4 | within the noise |
| The decoder finds a context in fewer steps | -5 | 0.997 |

New rules for sprayed layers and NATs came in between, and added about 7. With those, against 32da3c22:

| traffic | time on the four cores |
|---|---|
| `full`, 14 taps | 0.92 to 0.95 |
| `full`, 140 taps | 0.92 to 0.94 |
| `syn-burst`, 140 taps | 0.94 to 0.95 |
| `packets=10` | 0.97 to 0.99 |
| lone SYNs | 0.98 to 1.01 |

## Whole nodes
**Plain `bench` is at 0.88 of 0.8.0 by the medians, where 1.05 was required.** These runs alternated on a virtual EPYC of 32 cores, and passed their checks.

| | 0.8.0 | 3413bf23 |
|---|---|---|
| M packets per CPU-second | 4.52, 4.00, 4.31 | 3.80, 3.79, 4.50 |
| ns a packet: nodes | 137, 158, 145 | 170, 169, 143 |
| agents | 84, 92, 87 | 94, 94, 79 |
| the generator, which is left out | 104, 116, 109 | 113, 115, 99 |
| wire bytes a packet; bytes a connection in tables | 3.93; 270 | 3.95; 335 |

The host's speed moved by a sixth between runs. Taking the generator as the yardstick, the ratio is 0.93, and nodes take 1.10 times as long.
A profile of both side by side, after the first three changes, put most of the nodes' excess in sightings at several taps, in the ledger, and in storing those. Memory was not worked on.

## What lost

| attempt | instructions | time | why not |
|---|--:|--:|---|
| The general path compiled apart for ordinary segments, with and without vantages ([patch](experiments/data-path/specialised-general-path.patch), on 05d5bae6) | +6 | 1.01 | With three callers, its helpers were no longer inlined |
| The same, with every helper always inlined | -9 | 1.00 | More code to fetch |
| `tcp` compiled for size | +75 | 1.09 | |
| No unrolling of loops whose length is unknown; `x86-64-v3` | -4; -12 | 0.99; 1.00 | |
| A build guided by a profile of other traffic | -59, before all changes | 0.90 to 0.93 then | It needs a profile in the repository, made anew for each compiler and change |
| [Joining a key's lanes](experiments/data-path/lane-join.patch) | | 0.81 on 167ff947 | **Not tried again.** It lost 25 right answers there, and the rules that it would replace have grown since |

I had guessed that the compiler could drop a sixth of the general path once it knew the flags. The cost lies in the rules that every such packet must pass, and those have no hot spot.
What is left is a design with fewer rules for each sighting at several taps, or fewer patches and bookings, which the deadline fixes.

## `demo` on real TCP
On 140 files, `demo` took 1.4 to 1.6 times 0.8.0's processor time. Nodes wanted 16 keys a tap in each step as evidence of the clocks, which was nearly every key.
But a tap that reads a file follows no order, so there the evidence serves only `status`. Now the shards take turns if all taps do. The estimator also uses foldhash for SipHash, and hashes a packet only if it keeps it.

| set of `many-files.py`, CPU-seconds | 0.8.0, 32da3c22; three runs | 0.8.0, now; seven runs |
|---|--:|--:|
| `small` | 3.14, 4.29 | 3.01, 3.08 |
| `whole` | 2.70, 4.44 | 2.38, 2.84 |

**`whole` is still a fifth dearer.** Its files are read a second time, to follow delays that move. 0.8.0 did not follow such short captures. Skipping the files without such a delay gained little, so most seem to have one.
