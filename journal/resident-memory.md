# Resident memory beyond the tables

## Problem
`bench` showed 640 B resident for each connection, of which 233 were tables. ea96e91 had 490, which was required; the goal was 350.
The first attempts left it at 540 to 630. [Smaller pages](#smaller-pages) in the allocator and [less memory in flight](#memory-in-flight) brought it to between 450 and 483, so **the 490 is met with little margin, and 350 is missed**. With batches of 2 s, and before the work below, it was 1,009 without folding.

All runs are of the default `bench` on four cores of a busy EPYC virtual machine. Times compare only within a pair that ran side by side.

## Where it is
One node's heap at its peak, by `heaptrack` on a build with the system's allocator, with folding and before the first attempt:

| | MB |
|---|--:|
| tables | 77 |
| its own commit's deltas, of which 17 MB were written | 41 |
| frames from the network: a peer's commit, and a step's slices | 41 |
| everything else | 9 |

Baselines, dormant entries and patches were under 3 MB together. The guess had been that they were the rest.

## Attempts
| attempt | resident, B | nodes' CPU | kept |
|---|--:|--:|---|
| Reserve a delta exactly: its ack states outgrew their estimate, so the buffer doubled. Shards [take turns](commit-deltas.md#taking-turns) at being stored whole. | 537 to 630 | | 5739806 |
| Return free memory after 0.4 s or 4 s, not 60 | 561, 578 | +0%, +1% | no |
| Let every thread give up its empty pages when it rests | 555 to 568 | +1 to 4%, not in one pair | no |
| The same, with one network thread in place of four | 568 | | no |
| No huge pages | 488, 518 | +3%, -1% | no |
| No huge pages under 512 MiB, free memory returned after 4 s, and empty pages given up | 485 to 514 | +2 to 6% | no |
| The same, in a run of 90 s | 524 | | |
| Return memory at once, and no huge pages: what any node does with `--memory 2GiB` | 300, 307 | +15%, +21% | as before |

The last but two is `experiments/little-spare-memory.patch`, on 3002f1e, with its switches in the environment. It was left out because it does not
reliably reach 490, and packets per CPU-second come first.

## Why the settings help so little
When memory is returned at once, a node swings between 135 and 168 MB with each step. Otherwise it climbs to between 220 and 250 MB and stays there. A map of mimalloc's
arena (`mi_arenas_print`) shows why. Each thread has a page for each size that it allocates: some 75 of 512 KiB and 650 of 64 KiB that are not full. A fresh page
is resident only as far as it is used. But sooner or later each is made from memory that held slices or a commit, and is then resident as a whole. So leaving out huge pages
mostly delays the growth, and returning *free* memory misses these pages.

That part is about 50 MB a node, and does not grow with the tables. It is a quarter of a node in `bench`, and would be 4% of one at full load.

## Smaller pages
These are runs of `bench` on four cores of a busy Zen 5, at aa811d1 and just after. Tables are 237 B a connection in all.

| attempt | resident, B | nodes' CPU, ns a packet | kept |
|---|--:|--:|---|
| as it was | 571, 594 | 57, 53 | |
| Blocks over 80 KiB from one heap of the C library's, with huge pages and never returned | 607 | 53 | no |
| The same for blocks over 10 KiB | 505, 519 | 50, 55 | no |
| The same, with no huge pages for the small blocks | 472 | 53 | no |
| **mimalloc built with pages of 16 and 128 KiB, not 64 and 512** | 437, beside the 594 | 52, beside the 53 | yes |

The first three are `experiments/large-blocks-apart.patch`, on aa811d1, with the limit in `BIG`. The estimate had been 430 B for the first. It gained
nothing, so the waste is in the half-empty pages of blocks from 10 to 80 KiB, and not in what large buffers leave behind. Making those pages smaller needs no
allocator of our own and no unsafe code, only a definition for the C compiler, which [every build now gets](installing.md#the-allocators-pages).

They have a price in large tables. `tracker fill established 20000000` takes 346 B for each, not 341. After all have expired, 510 MB of the 6.9 GB stay resident, not 110, because only whole huge pages are
returned. Without huge pages, as in a node that is short of memory, it is 63 MB.

With large blocks apart, the small ones took 84 MB for 76 MB of tables, and the large ones 52 to 80 MB. Those are a step's slices, two commits and the exporters, and
they are in use. So 350 B needs fewer bytes on the wire and in commits, or memory that is returned at every step for 15% more CPU.

## Memory in flight
The 437 was lucky. `bench` samples when the connections peak, and later runs with smaller pages gave 466 to 509. So each node's anonymous memory was also read twice a second from 21 to 49 s. It has 72 MiB of tables, and
12 MiB when idle. An allocator that noted the callers of all blocks from 4,000 B found 42 to 47 MiB of those at their peak: 19.5 of a step's messages, 9.5 to 17 of deltas, 4.5 of patches and 8 in the exporters.

| attempt | resident, B | the nodes' mean at its greatest, MiB | kept |
|---|--:|--:|---|
| Do not copy a peer's stripes together. With `--packets 10` the copy was 13 to 26 MiB. The rows below include this. | 471, 497, 491, 508 | 174, 170, 173, 169 | yes |
| The allocator's chunks of 8 MiB, not 4 | 502, 466 | 179, 176 | no |
| With those, blocks over 20 KiB from the C library | 503 | 167 | no |
| With those, free memory returned after 10 s, not 60, for 2% more CPU | 438 | 168 | no |
| With those, after 4 s, for about 5% more | 466, 465 | 181 in the second | no |
| With those, no huge pages | 485 | 173 | no |
| Messages of 256 KiB; of 128 KiB | 492; 452 | 163; 156 | no |
| **A step in eight messages**, each of 128 KiB to 2 MiB | 477, 483, 451, 450 | 161, 166, 158, 164 | yes |
| With that, pages half as large again | 462, 449 | 162, 154 | no |

Slices share their message's memory, so one message for a step was held until its last shard had been analysed. A fixed small size would do as well here, but a large tap would then reach the limit on waiting messages within one step.

About 30 MiB a node is neither tables nor in flight. The likely cause is that mimalloc gives each chunk to one kind of size, so that it keeps the sum of their peaks. That was not shown.

## Packing silent connections
Full entries are 77% of the tables, at 398 B with their heap, and a delta holds one in 104 B. The guess was that nine in ten have closed and only wait for the idle timeout.
`experiments/packed-connections.patch`, on aa811d1, keeps a 72 B header in the table and points to either the state or those bytes. It packs when a delta stores a silent connection whole,
and unpacks to book, close or take a packet.

The guess was wrong. In `full`, 55% have had a packet in the last 2 s, 36% are silent and open, and only 9% have closed. Both builds ran `tracker load
full,scale=0.00166,taps=14,duration=52s --shards 16 --step 2s --export` at once on one core, on each of four:

| | ns a packet | a shard's tables over 16 s | deltas, B a packet |
|---|--:|--:|--:|
| **in place** | 41.3 | 2.4 MB | 1.42 |
| packed | 44.5 (+7 to +9%) | 1.8 to 2.4 MB | 1.48 |

Busy connections pay for a pointer and a header. One that falls silent after a patch is packed only at the end of that round, so the peak did not fall at all. Packing those sooner would
have held the tables near 1.9 MB, for yet more CPU.

## In 0.7.0
The fixes took `bench` to about 450 B. At most 445 was required, and the goal was still 350. **It now shows 426 and 427 B, so the margin is thin and 350 is missed.**

The machine was shared and often overloaded. A run that falls behind queues slices, and then shows from 470 to over 1,000 B, so only runs that kept up are listed. The smaller slices of format 3 are in all of them.

An allocator that noted the callers of all blocks from 3,600 B found 73 MB in smaller blocks in each node, and 52 MB in larger ones at their peak: 20 of a step's slices, 10 of deltas, 9 in the exporters,
and most of the rest in indexes and scratch. A node had 160 MiB resident, and 16 when idle. Tables, slices, deltas and exporters come to about 370 B a connection, so no allocator that keeps its peak reaches 350.

| attempt | resident, B | nodes' CPU | kept |
|---|--:|--:|---|
| [Smaller deltas](smaller-deltas.md), room for exactly three vantages, and parallel timing in a box: tables of 251 B, not 257 | 420 on an idle machine; 478 | | yes |
| With that, a row group's buffer of its own size, and logs of patches and batches of rows that grow in smaller steps | 446 | | yes |
| With that, extras in 128 B, not 168; stripes from 1 MiB on, not 4; and writes of 1 MiB, not 2 | 427, 426 | | yes |
| Pages of 1,024 rows in Parquet | no gain seen | files 1% larger | no |
| Threads keep no full pages, and collect more often | 468 | | no |
| No huge pages | 394, 472 | +4%, +5%, side by side | no |
| Return every free range over 128 KiB at once | 370, 385, 381 | the kernel's share rises from 10% to between 17 and 21% | no |

The reason for the smaller stripes is that a block of 2 to 4 MB needs a nearly empty chunk of the allocator's, so it comes on top of the slices' peak instead of reusing it. The three changes of that row were not run alone,
and the first three rows differ by no more than the runs of one build do.

## The guide's smallest size
`bench --nodes 2 --shards 1024` made no record partial with 256 MiB at ea96e91. It needed 320 at 0209a84, and 336 at aa811d1. Its tables take 114 MiB a node, but each shard had an equal budget, and the fullest is some
15% above the mean. And 256 MiB gave them only 96. **Three changes together win it back**, with no partial record in three runs at 256 MiB, on two seeds. The tables took up to 118 MiB, so a full resume window would not fit:

| change | tables may take |
|---|--:|
| A commit gets a twentieth of the usable memory, not a sixteenth. Commits have 38% fewer bytes than when that was chosen. | 108 MiB |
| The budget reserves references to 76 deltas a shard, and with 2 s batches there are ten. The tables get the difference. | 121 MiB |
| A worker's shards lend each other what they leave, up to a second share. | all of that |

The second alone had left 23,943 records partial at 288 MiB. The first two spare the least budgets, which were measured with the old reserves.

Equal parts of the spare memory would have been simpler than lending. But a shard peaks within its step, before expiry, and only one at a time does so. One share is never lent, so that a
shard can always grow to its own first, and the borrowers evict afterwards.

Giving the simulator's cramped scenarios the first two changes as well made seed 2 with 2 s batches fail. Its only node is paused for 19 s. Four seconds later it still has the watermarks of before,
and names three healthy taps as `tap_behind` beside one that has stalled. That was [a fault of the clock vote](early-exports.md#naming-the-right-taps), and the budget only changes the timing.
