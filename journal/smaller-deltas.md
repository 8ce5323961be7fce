# Smaller deltas, and what they cost

## Problem
The fixes of 0.7.0 took `bench` from 1.52 to 1.66 commit bytes a packet. At most 1.5 was required, and the goal was 1.0. Deltas, bookings, export and the
allocator were a fifth of a node's time, and the aim was to halve that.

**`bench` now commits 1.39 B, so 1.0 is missed. So is the halving:** the whole tracker takes 3 to 7% less time.

## Method
Stored slices of `full,scale=0.00083,taps=14,duration=50s` went through 8 trackers and an exporter, as in `tracker load --step 2s --export`. Builds ran at once
on one core of an overloaded Zen 5. Times vary by a third, and such ratios by about 1%. Every change that was kept left the digests of records and bookings
equal, also with `packets=10`, lone SYNs, gaps, early exports and a restore.

## The limit
| part | how many, in two shards | bytes each | share | entropy of masks and numbers |
|---|--:|--:|--:|--:|
| a step's patch | 101,749 | 56, of which masks and numbers 38 | 43% | 28 |
| a whole entry | 37,153 | 133, of which masks and numbers 92 | 37% | 69 |
| a half-open connection | 42,932 | 48 | 15% | |
| a booking's patch | 32,005 | 16 | 4% | 3 |

The entropy takes each lane alone, and a number's bits below its highest as random. Even at that limit, with no baselines in patches and a quarter off the half-open
ones, `bench` would commit about 1.2 B, of which 0.28 are records. Keys, ISNs, timestamps and hashes are random. Rounds of 32 s would give about 1.1, and
[a failover would fetch 60% more](commit-deltas.md#what-is-left). So no coding reaches 1.0. The state itself would have to hold less.

## Bytes
| change | deltas, B a packet |
|---|--:|
| before | 1.441 |
| Bits in place of bytes, with the same four widths in every lane, and the four changes below | 1.315 |
| Four widths fitted to each lane | 1.218 |
| A byte that says which of a direction's extras follow, and retransmitted runs newest first | 1.186 |

Those four were not run alone. Their sizes are from the accounts before and after:
- A restore works out a baseline that follows from the stored state. That was 4.3 B a patch, and a restore takes about a quarter longer.
- Of the rare parts, a patch has only what lies between their common start and end. They and the baselines fell from about 12 B a patch to 5.
- A direction's lanes count packets without copies, and the copies are predicted from the number of vantages. That also mends the prediction of IP IDs. About 2 B.
- A patch's serial mostly takes two bytes, not three.

`experiments/fit-widths.py` fitted the widths to `full` and `packets=10`, with a fifth of the weight moved to other sizes. They were not fitted to real TCP. A number that
fits none takes 37 bits, where the old form took up to 40. Huffman codes would save about 0.07 B more, by arithmetic, for tables that nobody could read.

`conntrack/tests/conntrack/released.rs` restores deltas that 0.6.0 wrote, and compares the sums with that release's own.

## Time
| attempt | the tracker's time | kept |
|---|--:|---|
| Test whether a direction's extras are empty field by field. Comparing with the default called `memcmp` on an empty list's dangling pointer. | -2.7%, by the profile | yes |
| Keep retransmitted runs packed while holes change | -1% | yes |
| Store them newest first, so that a later retransmission touches only one | about -1%, by the profile | yes |
| Pack only lists of up to 6 runs | about -1%, for 23 B more a connection | no |
| Bits in place of bytes | +1% | yes, for the bytes |
| Compile the bit packing for AVX-512 and BMI2 | 0% | no |
| Flatten each group in place | -0.5% by the profile, 0% by the clock | yes |
| Add the summaries' sums as vectors; compare the first chunk without tests of bounds | 0% | no |
| Prefetch what a connection's heap blocks point to (`experiments/inner-prefetch.patch`, on 72c32c37) | 0 to -0.7% | no |
| Keep one spare box for holes in each thread | 0% | no |

**Patches from raw words were not built.** To flatten once *more* costs 0.6 to 1.7%, so that is all that flattening once less can save. Raw words would also lose the predictions.

The prefetch was a wrong guess. A quarter of the samples in flattening lie on those loads, but the time only moved elsewhere.

What is left is flat. In `bench`, of the nodes' 116 ns a packet, flattening takes 4.2, writing changes 2.5, building records 1.6, the summaries 2.6, and copies and the allocator 3.5.
