# Grouping packets at the tap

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
  97 against 96 ns in `crosstap bench`, and it was up to 15% slower alone (`experiments/slice-codecs/ring-pipeline.patch`).

What is left is spread thin. In `bench`, grouping and coding take about 44 ns: a sixth hashing, a third finding the run,
and a third coding.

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
