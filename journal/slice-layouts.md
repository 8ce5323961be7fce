# Layouts for lanes

Folding was [removed after a review](review-of-speed-work.md). What this page says of it describes 2c2e303 and earlier commits.

## Problem
Full load stops at what one machine can receive: 4.11 B a packet on the wire and 1.60 B of second copies, where about 4 in all would do.
[Lanes of whole bytes](coding-stretches.md) spent three control bytes on each item, and six on each stretch.

## What is there to gain
One tap of `bench`, in bytes a packet. The floor is what each field would take if its length in bits were entropy-coded by itself, given the kind of item.

| part | took | floor |
|---|--:|--:|
| later items: time | 0.45 and 0.12 in the control bytes | 0.53 |
| TSecr; ACK; length | 0.23; 0.21; with the next row | 0.22; 0.17; 0.10 |
| their other fields and control bytes | 1.07 | 0.31 |
| stretches | 0.76 | 0.51 |
| SACK blocks | 0.05 | 0.03 |
| runs' first items | 0.83 | 0.65 |
| keys and sizes | 0.63 | not worked out |

Better predictions take about 0.2 off that. The best is for TSecr, which after a turn is the other side's last TSval: 0.22 falls to 0.11. So
no lossless format in which a slice stands alone gets much below 2.8 B. Time is a fifth of that, and first and last packets need all its microseconds.

## Options
All were built, and run by `codec_speed` at once with the old format on one core of a Zen 5. Times are ns a packet, to write and to read.

| format | `bench`: B | ns | real TCP: B | ns | where |
|---|--:|--:|--:|--:|---|
| lanes of whole bytes | 4.20 | 4.9 + 3.7 | 3.55 | 5.0 + 4.1 | 8a1937c |
| heads in numbered layouts, stretches as before | 3.74 | 5.3 + 4.6 | 3.24 | 5.6 + 5.2 | `experiments/slice-layouts/heads-only.patch` |
| **heads and tails in numbered layouts** | **3.61** | **5.9 + 4.4** | **3.04** | **6.2 + 5.0** | `crates/slice` |
| one stream of bits, with layouts in a Golomb code | 3.33 | 8.4 + 7.8 | 2.54 | 10.2 + 8.7 | `experiments/slice-layouts/bit-stream.patch` |

The patches apply to 8a1937c. The last row ran with AVX-512 and was not tuned, and the others with AVX2, which made under 5% of difference.
The real TCP is 20 lab scenarios that the layouts were not chosen from.

**Fewer bytes were not free.** The chosen format costs 1.7 ns more to save 0.6 B, where the aim was no more time. The stream of bits would cost 13 ns for each
further byte. With `packets=10` the chosen one takes 11.4 B against 12.3, and 25.6 ns against 21.9. A lone SYN takes 35.7 B against 38.2, and 45 ns against 54.

At dc201f5 `bench` sent 3.59 B a packet and [committed](commit-deltas.md#what-is-left) 1.52, in one run. **So the 4 B in all are missed:** it is 5.1, where it was 5.7.

- **A layout** gives each of eight lanes one of four widths in bits, and all fit one word. A table of 64 KiB leads from the narrowest widths to the shortest listed layout that holds them.
  3.5% of heads fit none, mostly for a second random number in a handshake, and go behind a branch.
- **The lists are fixed.** A list in each slice would follow the traffic, but a node reads 140 slices at once, and their tables would not stay in its cache.
  `experiments/slice-layouts/choose.py` picks them greedily, from `full` (weight 10), `packets=30` (2), fresh lab captures (4) and the shared lab set (2).
- **A run's first item has plain fields.** It is all random numbers, and for a SYN it is the whole run. Letting an MSS imply the flag SYN later took another byte off.

## Counting without a table of stretches
The check used to add up a table of 6 B entries. Now the directory says how many followers a run has, at most 255 an item, and the reader hands out exactly so many.
If a tail asks for more than are left, leaves more than the later items can hold, or is impossible, a cold function changes that item as little as it can.
So the count is still true by construction. The `slice` fuzzer ran 1.6 M inputs with assertions and no sanitiser, and found nothing. What changed is that an impossible stretch is mended, where it used to close the link.

## What was slow
- Reading a table by whether the sender had changed became a branch, which is a coin toss. A static table of masks does not.
- The writer's chain from a field to its store is about 70 cycles. Working out 32 items' lanes first, and packing them afterwards, saved 9%.
- Testing each decoded stretch for all that is impossible took 30 instructions. Masking the tail by whether it has followers saved 10% of the reader.
- Without a mask on the shift counts, the compiler adds a comparison for each.

## Not built
| idea | why not |
|---|---|
| Names that outlast a slice, for keys and first items | They would save up to 1.2 B, but resending, refusing and spooling need slices that stand alone. |
| A list of the SYNs' windows, MSS and flags in each slice | 4 B a SYN, which is 0.5% of what a node receives in the burst. |
| Leaving out key bytes that repeat the previous key's | About 0.05 B by arithmetic, and it would rest on the generator's addresses. |
