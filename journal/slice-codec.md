# Coding slices

This is version 1 of the format. [Version 2](coding-stretches.md) replaced it when taps began to fold.

## Problem
At full load a packet may cost 10 bytes on the wire, a tap 83 ns, and the whole system 140 ns. One full-load tap's step of
250 ms has 1.5 M packets in 190 k runs, 8 packets a run, and 69% of the runs have three or fewer. So a run's key and first
segment, about 40 bytes, are half of all bytes.

All figures here are thread CPU time on one core of a shared 2.3 GHz Xeon virtual machine that was heavily loaded. The same
binary varied by about 5% between runs, so compare within a table. Traffic is tap 0 of the `full` profile with 1,024 shards.

## Options
| codec | bytes a packet | decode, ns | bytes on two lab captures | where |
|---|---|---|---|---|
| a list of changed fields, then varints | 10.79 | 54 | 5.4, 4.8 | `experiments/slice-codecs` |
| columns, bit-packed by SIMD in blocks of 128 | 20.02 | 18 | 9.6, 8.4 | the same |
| bit fields behind an 18-bit control word | 11.09 | 20 | not run | commit 670c2c9 |
| **bytes behind a one-byte control, varints for the rare** | **9.71** | **16.6** | 5.9, 5.4 | commit 0209a84 |

The last two decode times include the directory, which is 2.4 ns for the chosen codec; the first two do not. The first two
rows' bytes include the chosen directory, and they code a run's first segment plainly as a difference from zero. Neither
was tuned, so their sizes could fall by perhaps a byte.

- **Varints** are smallest on the lab's long runs, but they branch on every field and every byte, and which fields change
  is close to random.
- **Columns** lose because one retransmission or pause in 128 packets widens the whole block. They are not even faster: the
  unpacking is cheap, but applying the predictions is serial and stays.
- **Bit fields** were the first design: no branches and no wasted bits. But the control word alone was 2.25 bytes a packet,
  and writing a segment took over 300 instructions. BMI2, chosen at run time, hardly moved decoding (17.7 to 17.1 ns).
  The whole tap took 112 ns with it and 94 with the chosen codec, run side by side.
- **The chosen codec** came from counting which fields change. After a side's first segment the sequence number is as
  predicted 98% of the time, and time, ACK, length, timestamps, IP ID and window nearly always fit in two bytes. Six bits
  announce those, each is stored unconditionally and kept or overwritten, and one branch covers the rest. It needs no
  `unsafe` and no choice of CPU.

About 0.5 of the bytes saved come from IPv6 keys, which drop zero words and a repeated /32. The generator's addresses all
share 2001:db8::/32, so real traffic will save less, and **may be a little over 10 bytes**. With twice the established
connections (`established=84M`, 5.5 packets a run) it is 12.1. A lone SYN costs 42 bytes, and a 40 Gb/s connection 2.1.

A byte shuffle per segment (`pshufb`) was [tried for writing](grouping-at-the-tap.md), and not built for reading. Long runs decode in 10 ns, of which a shuffle would save only the field
extraction; the other 6 ns at full load are the starts and ends of runs. Also not built: naming connections across steps,
which would save most of the 40 bytes. A slice would no longer stand alone, and resending, refusing and spooling all
rely on that.

Decoding was [later made about a third faster](node-cpu-time.md), in the same format.

## Batch length
| batch | packets a run | bytes a packet | tap, ns | decode, ns |
|---|---|---|---|---|
| 50 ms | 5.3 | 11.94 | 79 | 17.5 |
| 125 ms | 6.7 | 10.67 | 84 | 17.1 |
| **250 ms** | 8.2 | 9.72 | 88 | 16.8 |
| 500 ms | 11.8 | 8.46 | 89 | 16.3 |
| 1 s | 19.8 | 7.32 | 91 | 15.6 |

250 ms is the shortest of these that meets 10 bytes. Longer batches cost the tap almost nothing, and the owner makes fewer
look-ups, but they add to every record's delay. The number of shards does not matter: 96 gave 9.71 bytes and 87 ns.

    cargo run --release -p crosstap-slice --example tap_speed -- full,duration=6s 250 1024
