# Grouping packets at the tap

[Folding fast](folding-fast.md) has since replaced this design.

## Problem
A tap has to turn 1.5 M packets a step into 190 k runs in 1,024 slices, at 12 M packets per CPU-second. It also has to
cope with one connection that is all of them, and with 1.25 M lone SYNs a step. The machine and the method are those of
[slice-codec.md](slice-codec.md).

## Options
Nanoseconds a packet for the whole tap, parsing included.

| design | mixed | 5 M SYN/s | 40 Gb/s connection | commit |
|---|---|---|---|---|
| stage packets by shard, group each shard when sealing | 315 | 358 | 149 | d898fcb |
| the same, scattering 64 at a time with prefetch | 139 | 176 | 150 | abd8b31 |
| code each packet at once into its run's own growing space | 100 | 249 | 60 | 9e4b465 |
| *the generator changed here: 8 packets a run, not 17* | | | | |
| the same, parsing in place | 112 | 251 | 45 | 670c2c9 |
| code into a buffer beside the run, spill to a log; byte codec | 94 | 252 | 37 | eef9e30 |
| **the same, sorting runs by shard only when sealing** | **84** | 219 | 37 | |
| the same with huge pages, as under mimalloc | 76 | 200 | 40 | |

- **Staging by shard** was expected to win, since a probe had found splitting before grouping four times faster than one
  large table. But that probe's table had no prefetch. Staging moves 137 MB a step through main memory twice.
- The first row's 315 ns was no plain cache miss. The parser built a packet on the stack field by field, and then read it
  back with wider loads. Such a load waits until every earlier store has finished, and those included the scattered ones
  that missed the cache. The same stall turned up twice more: in copying the parsed packet to its queue, and in copying a
  new run into the table. Packets and runs are now written where they will stay.
- **Coding at once** keeps 192 bytes a run and no packets. It is worse for lone SYNs, at about 5 M a second on one core.
  The 5 M SYN/s burst is spread over 140 taps, so that was accepted; a single tap that took all of it would only just keep up.
- A continuous prefetch ring in place of groups of 64 looked right for paced taps, whose caches are cold. It gave nothing:
  97 against 96 ns in `crosstap bench`, and it was up to 15% slower alone (`experiments/slice-codecs/ring-pipeline.patch`, which applies to d63b8ef).

## Second round: instructions, not cache misses
The agents took 87 to 96 ns a packet in `crosstap bench`, and the aim was 60. The first guess was cache misses, and the
cure would have been to stage packets in small partitions. So the most that could win was measured first, by scaling the
same traffic until a step's runs fit in the core's own cache. With the code below, `tap_speed` gives:

| runs in a step | their memory | ns a packet |
|---|---|---|
| 2 k | 0.4 MB | 49 |
| 19 k, as in `bench` | 3.6 MB | 50 |
| 190 k, a full tap | 36 MB | 60 |

Perfect locality is worth 1 ns in `bench` and 11 at full load, and staging had cost about 40. It was not built again. The
disassembly showed the real cost: several hundred instructions a packet, many of them bounds checks and register spills.

Each row adds to the last row that was kept. Figures are for one of `bench`'s taps alone, from runs side by side, and scaled
to the first row because the machine's load changed between them.

| change | ns | commit |
|---|---|---|
| before | 67 | 651f672 |
| plain frames read at fixed offsets, timestamps without a branch; keys as five words; the guessed run checked directly | 57 | 3d83750 |
| long segments out of line, four fields compared in one load, varints without a branch | 53 | b549e23 |
| all of a group's runs fetched in one tight loop, kept because it is simpler | 53 | b549e23 |
| two more store-forwarding stalls removed, at a run's opening and in the directory | 51 | b549e23 |
| no branch in guessing or in copying tails; the time kept in a register | 49 | 9b9d71f and its successor |
| *not kept:* groups of 32 or 128 packets | no change | |
| *not kept:* pairs of 32-bit fields subtracted as one word | no change | `experiments/tap-encoder/paired-fields.patch` |
| *not kept:* known runs first, then new ones, to save a mispredicted branch | no change | `known-runs-first.patch` |
| *not kept:* the same code built for AVX2 and BMI2 | 1% to 8% less | |
| *not kept:* that, and packing a segment by one byte shuffle | 3% to 12% less | `byte-shuffle.patch` |

The patches apply to 3952346. The last two would need the encoder twice, chosen at run time, for about 3 ns. The last four rows' noise was about 3%: the
machine has no counters, so the encoder's `perf` samples were divided by the generator's in the same process.

In the whole `bench`, side by side at a load of 50, the agents fell from 87 to 69 ns. About 2 of that is slices being sent
without a copy. **60 was missed on this machine.** The profile of such a run, in ns a packet:

| parsing | hashing and fetching | short segments | long segments | opening runs | sealing | sending | page faults | rest |
|---|---|---|---|---|---|---|---|---|
| 19 | 9 | 14 | 5 | 8 | 5 | 5 | 2 | 4 |

Traffic of one IP version parses only 2 to 3 ns faster, so mispredicting the version is not the cost. Opening, sealing and most
long segments are paid once a run: about 140 ns, which only longer batches or naming connections across steps would cut.

On a quiet AMD EPYC virtual machine the three sizes of step took 55, 55 and 68 ns (medians of three), so a small cache
changes nothing there either. But in a `bench` of 16 s the agents took 94 to 102 ns, and 110 in one of 50 s a few commits
earlier, against 135 before this work. Parsing and encoding were 76 ns of the profile, 1.4 times what they take alone, with
every part slower. The cause is not confirmed: all 14 taps wake at the same instant, and may share cores' hardware threads.
Most of the rest is sending, and the kernel clearing fresh pages.

## The hashes
| shard hash | ns a key, 35% IPv6 |
|---|---|
| SipHash-2-4 | 17.4 |
| **SipHash-1-3** | 10.5 |
| rapidhash v3 | 4.4 |

Staging hashed every packet, so the choice seemed to matter. Now the shard is worked out once a run, and rapidhash would
save under 1 ns a packet. The cluster's secret lasts for years and a shard's load can be observed, so the cryptographic
hash stays.

The table that finds runs uses foldhash, seeded at random in each process. Runs are numbered by first appearance, so no
byte of a slice depends on it. The `collide` profile takes 80 ns a packet, like other traffic with such short runs.
