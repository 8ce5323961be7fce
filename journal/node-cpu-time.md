# The nodes' CPU time

## Problem
In `bench` on an AMD EPYC the nodes took about 165 ns a packet, while the tracker's example measured 70. The aim was 70 ns
in `bench`. **It is missed:** the nodes take 132 ns on the EPYC (130 to 136 in three runs, commit 575e692), and 85 on a
Xeon that was at 104 (one run each). Those differences also hold 5d875c3, which writes bundles past the page cache, and
other work of the same hour.

The first guess was that something in the node made the tracker twice as slow. It did not: the two figures came from two
machines. On the Xeon the tracker cost about the same inside `bench` as by itself.

## Profile
`perf record crosstap bench`, ns a packet. The samples are by timer, as the Xeon's virtual machine has no hardware
counters, so what is said below of mispredictions and cache misses is read from where samples fall, not counted. The Xeon
had a load of about 70 on 32 cores. The EPYC's column is from a 30 s run, before b1e0317.

| part | Xeon, before | Xeon, after | EPYC, after |
|---|---|---|---|
| decoding | 18.5 | 11.9 | 20.2 |
| listing, grouping and look-up | 15.4 | 11.4 | 14.5 |
| merging a key's runs | 5.6 | 5.1 | 7.3 |
| ordinary segments | 20.3 | 15.4 | 21.6 |
| the workers' rest: other segments, deltas, expiry, export, page faults | 22.1 | 21.4 | 33.0 |
| other threads: TLS, copies, system calls, checking slices, disk | 18.9 | 16.9 | not separated from the agents' |

A key has 14 packets in a step on average. But 87% of keys have fewer than 16, and the others hold 75% of the packets. So
there are two costs, per key and per packet, and they have different cures.

## Method
One binary varied between 55 and 90 ns from run to run on the Xeon, and by a fifth on the EPYC.
`experiments/tracker-pair` runs two versions in one process, in turn at every step, on one worker's share of `bench`'s
slices. Its ratio repeats to about 1%. It also compares a digest of all records, and the deltas' size: both were equal
between 81b9825 and b1e0317 on all five inputs below.

| input | 81b9825 | b1e0317 |
|---|---|---|
| `full` | 69 | 55 |
| `full,packets=60` | 83 | 67 |
| `full,packets=10` | 155 | 129 |
| `lone-syns`, 300 k a second | 308 | 289 |
| `nat` | 238 | 228 |

## Kept
| commit | change | tracker's time |
|---|---|---|
| 2f18ffc | A table by control byte says where each field is. Absent ones point at zeros, and varints correct the finished segment. | -7% |
| 5107846 | One loop takes a connection's ordinary segments. Expiry is checked once, only the last print is hashed, and the heap is not recounted. | -9% |
| 158caed | Keys are sorted by the number and lengths of their runs, so that loop ends repeat. | -4% |
| d63b8ef | The decoder writes the merge's sort keys, and a lone run is not merged. | -1.7% |
| 607f03e | The index is asked about all keys first, its answer joins the sort, and page headers are prefetched. | -2.5%; -6% at 10 packets |
| b1e0317 | Prefetch stages are 10 keys apart, not 4. | none on the Xeon; on the EPYC 67, 76 and 62 ns against 83, 81 and 78, as separate processes |

The sort was the surprise. It reads the slices in a worse order, and still pays.

9b76fdc sends and receives slices without copying them into or out of a message. In one pair of simultaneous `bench` runs
it gave 5.86 M against 5.74 M, with the nodes at 96 ns against 98. That is weak evidence, and the expected cause was wrong:
the time in `memmove` did not change. Probably the first copy pays for the cache misses, and TLS makes one anyway.

By a84f9a0, corrections to the inference had taken back about 3% (57.5 ns against 81b9825's 69.6).

## Dropped
| attempt | result |
|---|---|
| Prefetch every page header at the start of a step | -1%, within the noise |
| Prefetch whole slices, or their directories, before listing them | none on the Xeon; 70, 78 and 85 against 83, 81 and 78 on the EPYC |
| Prefetch into the second-level cache only | 83, 85 and 73 against the same on the EPYC |
| Reuse the index's answer inside the prefetch pipeline, without a pass of its own | -0.7% |
| An inner loop for each stretch of one side's segments, with the lanes' checks outside it | +2%: probably its end is one more misprediction |
| One copy of the fast path, indexed by side | -1.5% with unchecked pointers, -0.5% in safe code |
| On top of that, one combined branch for all timing events | +2% |
| Avoid a store-forwarding stall on the sender's flags by a branch, or by a full-width store | +1% and -1% |
| Fat LTO with one code generation unit | `bench` on the EPYC: 4.20 M (4.15 to 4.25) against 4.14 M (4.03 to 4.18), and a build of 291 s against 125 on 8 cores |

## What stands in the way
- **No hot spot is left.** Decoding is about 85 instructions a segment, and an ordinary segment about as many again, or
  twice that at several taps. The last ten ideas were each worth 2% or less.
- **Much is outside the fast path.** On the EPYC the workers' rest is 33 ns, with no function above 2.2, and the other
  threads take about as much again (the nodes' total less the workers', from different runs). Together they are nearly the
  whole aim. That machine has no vector AES: encrypting and decrypting cost 9 ns a packet, and copying 14, agents included.
- **Merging cannot be skipped.** Two thirds of the packets are on keys with several runs, and both the timing and the
  counting of copies depend on their order.
- **Lone SYNs** spend about a fifth of their time rebuilding index parts while the tables grow, and the rest is thinly
  spread. **`nat`** offers each segment to every connection on its key, and was not worked on.

Not built: decoding with a byte shuffle chosen at run time (estimated at 2 ns on the Xeon, for a second decoder), a format in
which one item stands for a burst of full-sized segments that the inference takes whole, and TLS that decrypts straight
into the frame.

## After folding
With [stretches](coding-stretches.md) and 2 s batches a key has 0.28 items a packet, in runs of 8.6. In a profile of `bench` at half
its scale, on a busy EPYC, the nodes took 132 ns a packet and the generator 190.

| part | share of the nodes | ns, scaled so that the generator takes 100 | at 0209a84, from another profile |
|---|--:|--:|--:|
| decoding and interleaving | 8.8% | 6.1 | 17.0 |
| listing, grouping, look-up and waiting for prefetches | 4.3% | 3.0 | 12.3 |
| checking slices | 0.4% | 0.3 | |

Most of that gain is from having fewer items and runs. The changes here were timed by replaying stored slices of one worker's share,
all builds at once on one core, with equal digests of the records. Figures are the change in `Tracker::analyse`.

| change | `full` | `packets=10` | lone SYNs | |
|---|--:|--:|--:|---|
| Group without a branch on whether a key is new, list runs in 20 bytes in the order of use, and reuse the readers | -4% | -6% | -21% | 0ad46f8 |
| Prefetch 4 lines 6 runs ahead, not 3 lines 12 ahead | -1% | -1% | -2% | kept |
| No sort by shape | +3% | +4% | +3% | dropped |
| Shapes that tell lengths apart up to 15, not 5 | 0% | -1% | +2% | dropped |
| No calls in the reader's loop, to spare its spills | 0% | +2% | -2% | dropped |

The first row was measured before the inference took stretches, when that was slower, so its share on `full` is understated.

The reader's samples lie along one chain: control byte, table, shuffle, time, TSval. So fewer instructions gain nothing. Reading the time beside the shuffle
shortened that chain, for 5% of the reader. Two runs' directions must still be merged, since round trips are timed across them.

**Receiving was left as it is.** On the network threads, copying is 1.2% of the nodes' time, decrypting 0.9%, the kernel's copy
0.7% and fresh pages 0.6%, commits included. Slices already share their frame's memory. Decrypting straight into the frame
needs rustls's unbuffered interface, and could save about half of the first. Switching between threads costs more, at 4.3%. In a second
profile, with the machine twice as fast, the four were 1.4, 0.9, 1.7 and 1.0%.

## The cost of a connection
`bench --packets 10` was at 0.94 times ea96e91, and needs 1.4. This is `perf record` of the nodes at aa811d1 on a busy Zen 5, in ns a packet. The agents took 118 and 47.

| part | `--packets 10`, `scale=0.003` | `bench` |
|---|--:|--:|
| decoding and interleaving | 16 | 5.2 |
| grouping, look-up and the index | 32 | 3.8 |
| inference | 40 | 16.2 |
| making records; bookings | 11; 7 | 2.0; 1.4 |
| expiry | 18 | 0.8 |
| deltas | 14 | 4.2 |
| summaries; Parquet | 24; 35 | 1.8; 1.6 |
| the workers' copying, allocating and rest | 30 | 4.3 |
| network, disk and logic threads | 64 | 12.1 |
| clearing fresh pages, on all threads | 26 | 4.4 |
| **all** | **318** | **58** |

Two guesses were wrong. Short connections with data are not the cost of `--packets 10`: nine in ten of its connections are half open. And in `bench` most connections with data do not begin and end within a
step: 55% of the table has a packet in each. So a form for connections that have closed has [little to gain](resident-memory.md#packing-silent-connections), and the large gains were [on the way of a SYN](lone-syns.md).

Each attempt ran beside its parent on one core, on four cores at once, as `tracker load full,scale=0.00166,taps=14,duration=52s --shards 16 --step 2s --export`, and the same with `scale=0.0005,packets=10`.
The four ratios mostly agree within 1%. Figures are the change in the time of tracker and exporter.

| attempt | `full` | `packets=10` | kept |
|---|--:|--:|---|
| Pack silent connections, a change of design | +8% | not run | no |
| Follow a handshake on the stack, and open a connection with data straight into the full table | +0.4% | -0.7% | 44be2e4 |
| Book a busy connection within the step that ends at a line, while it is in the cache and shares that step's patch (`book-within-step.patch`, on 6842320, with the row above) | +0.2% | -0.5% | no |
| Fill a booking's links in place, and code a baseline without moving it | -1.6% | -1.5% | c8885e9 |
| Group by each key's first run, in passes that do not wait for each other (`group-by-first-run.patch`, on 44be2e4) | +0.6% | -0.4% | no |
| Let expiry read only the times, not the ranks | +0.8% | -0.6% | no |
| With that, fetch fewer lines of short runs, and further ahead | +0.3% | -0.6% | no |

The sweep and the baselines are 17% of the tracker in `full`, so booking within the step had looked like 3%. It moved 2.7 ns out of the sweep and put 2.8 into the step. Probably the summaries' tables
and the booking's code then compete for the cache with the inference. **Together the kept changes give about 2%**, far from the aim.

Two larger levers were measured on whole runs of `bench`, one pair each, side by side:

| | `bench` | `--packets 10` | |
|---|--:|--:|---|
| A build guided by a profile of other seeds, at ef8448f | 10.86 M against 10.32 M | 2.45 M against 2.38 M | Not taken: it needs a profile of 5 MB in the repository, made anew for each compiler. |
| [Less memory in flight](resident-memory.md#memory-in-flight), nodes' ns a packet | 50 and 49 against 50 and 48 | 220 against 239 | The second pair also holds 615ed0e, on SYNs. |

## Receiving, and fresh pages
Lone SYNs and `bench` were both just short of 1.5 times ea96e91, and the network threads' largest cost was the first touch of memory. The guess was that frames grow by doubling.
They do not: each is allocated once, at its length. In 20 s of lone SYNs, 78% of the time in page faults came in the last seconds, when all open connections close into large record files.
Such a file spans all of a commit's stripes, and the peer copied it together only to check it. Now it checks and stores the stripes as they came.

Builds ran side by side, from e339d54, on a busy machine. Lone SYNs are `bench --profile lone-syns,taps=14,pps=300k,duration=40s`. Times are the nodes', in ns a packet.

| attempt | lone SYNs | `bench` | kept |
|---|---|---|---|
| Store a peer's stripes without joining its objects | 717 (687 to 770) against 738 (707 to 774), seven runs each | 60 against 59, one pair | yes |
| The leader does not return spare memory after each roll-up | 762 against 780, one pair | 52 against 52, two pairs | no |
| Workers do not return it while their tables shrink | 779 against 780, one pair | not run | no |

With the first, the fullest node peaks at 215 to 320 MiB on lone SYNs, not 312 to 370. The resident bytes a connection, which are sampled before that peak, were 96 to 109 against 64 to 107,
and 464 against 476 in `bench`. **Lone SYNs still miss 1.5:** in the two rounds with ea96e91 beside them, they went 1.41 and 1.44 times as fast, and the parent 1.40 and 1.38.

`experiments/lone-syns/singles-in-slices.patch` takes single SYNs on new keys in a loop of their own, after the sort. In four pairs of `tracker load`, each on one core, it saved 2 to 6 ns of about 115 on lone SYNs, and
nothing on `full` or `packets=10`. It was dropped.

Two things were not tried. Reads from the socket are 2% of the nodes' time, and about half of that is the copy, so a buffer under TLS has little to gain. The disk threads' copy is under 3%.
