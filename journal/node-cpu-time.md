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
