# Looking for whole pieces of work in `bench`

## Problem
After the passes over [the tap](tap-speed.md) and [the node](flat-profile.md), `bench` had about 1.2 times 80ce08a3's speed on an idle machine, and the aim was 1.4.
Those passes mostly timed replays. This one looked at `bench` itself for work that need not be done. **It found none, and nothing was kept.** A trained build probably gains some 7%, which is still too little.

## Profile
`perf record crosstap bench` with `duration=25s`, on an overloaded Zen 5 where it took 89 s. That swells whatever goes by the clock, and the memory that waits.

| | ns a packet | of which clearing new pages |
|---|--:|--:|
| taps' threads, without the generator's functions but with its pages | 76 | 19 |
| agents' network threads | 6 | 0.5 |
| workers | 88 | 2 |
| nodes' network threads | 23 | 3 |
| nodes' disk threads | 3 | 0.6 |

- AES takes 1 ns at both ends together.
- Four fifths of the taps' clearing came in the first 12 s. Its price varies: minutes later the same program's agents took 44 ns in all, for 74. The likely cause is that the host had the pages by then.
- On an idle machine the kernel has 5 to 6% of a whole run of 20 s, its check included, and 13% of that machine's first run. So the kernel is not what makes agents slow there.

## Attempts

| attempt | result | kept |
|---|---|---|
| **[Profile-guided optimisation](experiments/flat-profile/trained-build.patch)**, on 889b13d1 | 1.24 times 80ce08a3, for a plain build's 1.16 on another machine | no |
| Nodes that never return memory | nodes 95 → 94 ns, resident 504 → 535 B, in one pair | no |
| [A line of the tap's cache for every 16 misses](experiments/flat-profile/smaller-cache.patch), not for each, on ad118af3 | 0.99 | no |

### Profile-guided optimisation
It is the usual cure for a flat profile, and I expected a tenth or more. The script trains on four kinds of traffic in a cluster and on `analyze`, with another seed than was timed.
These are alternating runs on an idle machine of 32 cores, in M packets per CPU-second, with `taps=14,seed=41893`. The last three kinds ran at once.
The host held the processors back for over 20 s in each run of the third pair.

| traffic | 80ce08a3 | trained | ratio of each pair |
|---|---|---|---|
| `full,scale=0.01,duration=50s` | 4.77, 4.57, 3.70 | 5.87, 5.67, 4.65 | 1.23, 1.24, 1.26 |
| `full,scale=0.005,packets=60,duration=22s` | 3.20, 3.56, 3.16 | 4.19, 4.04, 3.51 | 1.31, 1.13, 1.11 |
| `full,scale=0.002,packets=10,duration=22s` | 1.69, 1.95, 1.64 | 1.90, 1.84, 1.61 | 1.13, 0.95, 0.98 |
| `lone-syns,pps=300k` | 0.63, 0.81, 0.74 | 0.77, 0.77, 0.65 | 1.23, 0.96, 0.87 |

The first ratios of the last three rows flatter it, since 80ce08a3 had the machine's first run. In the two quiet runs of `full`, agents took 73 and 76 ns, as they do
in a plain build, and nodes 97 and 101. That is 0.80 of 80ce08a3's nodes, where [the next plain build](cost-of-the-fixes.md#at-4db776a0) had 0.91 to 0.94.
So the nodes probably gain an eighth. That is not proved: the two never ran on one machine, and earlier plain builds have shown 1.24 in all too.
The build takes 305 s where a plain one takes 110 to 140, and needs an `llvm-profdata` that fits the compiler. It was not timed with AVX2 alone.

### Huge pages that are split
A node's upkeep returns free memory every 10 s, even if it has rolled nothing up. mimalloc then gives back hundreds of small ranges, which splits the huge pages round them.
Shrinking a large block does the same. `MIMALLOC_ARENA_PURGE_MULT=-1` bounds what avoiding the first could gain. Side by side, at half of `bench`'s scale, it took
the nodes' share of huge pages from 38 to 69%, and their faults in 36 s from 11,000 to 1,400 each. The time hardly moved, and resident memory has no margin to pay with.

### A smaller cache at the tap
The guess was that 14 taps that work at the same moment push each other's caches out of the processor's, which a single tap cannot show.
In four alternating runs of 20 s on the idle machine, agents took 87, 89, 82 and 82 ns, against 96, 82, 80 and 80. The 96 was the machine's first run.

## What is left
Why agents take 73 ns on the idle machine and 44 to 55 on a busy one is still not known. Neither better code nor a smaller cache changed it.
The rows remain a suspect: all 14 taps write 40 MB each and read it back at the same moment. That was not tested.
