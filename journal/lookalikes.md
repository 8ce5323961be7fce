# What new captures made of the rules for copies

## Problem

The rules of [changing TTLs](changing-ttls.md) and [the same transmission](the-same-transmission.md) were tuned on made-up uploads, and passed the
gate on the lab captures. On new captures of Linux TCP the gate failed: real retransmissions met those rules by chance. Two runs of all scenarios
(seeds 9701 and 9702) and three of the sprayed and serial ones (4201 to 4203) were traced, connection by connection.

## What was wrong

| Pattern | Change | Error: 0.6.0, before, after |
|---|---|---|
| A route's first segment, with bare headers, is retransmitted at the same tap | A vantage that has passed the joining packet cannot match it | `bytes` after a route change: 14,137, 21,977, 14,137 |
| A sprayed tap gets two segments in a row | That is no evidence once spraying has been seen | `bytes`: 413,329, 562,044, 410,653; `reordered`: 220, 287, 218 |
| A retransmission is overtaken, so its IP ID looks old | Old IP IDs count only on a path without reordering, as old timestamps do | `bytes`: 21,588, 29,848, 24,056 |
| A tail loss probe overtakes its original | A copy must have its original's timestamp | 1,020 bytes in one connection, which 0.6.0 missed at three offsets of four |
| A tap misses the copy of the SYN, and the mirror passes for a stray copy | Eight packets without a copy rule a mirror out, as elsewhere | `packets`, leaky series: 1,535, 2,180; nearly all in one connection |
| Late copies at sprayed taps pass for overtaken packets | Taps that have sprayed do not judge overtaking | `reordered`: 3, 8, 3 |
| Behind sprayed layers, both sightings of a D-SACK pass for copies, or the retransmission fills a hole at its own tap | The timing tap's layer is listened to, and the union decides what was seen twice | spurious: 166, 193, 171 |

Listening to every sighting in layers that is no copy gave only 187, since that verdict is what is wrong there.

Two later runs and one that had been kept unread gave the manual's figures of that time. No rule had been changed for them, and four cells failed there.
By itself the unread run also fails in the spurious retransmissions (17 to 19) and close RTTs of sprayed layers, where marked records count as not close.

## Originals at a trailing sprayed tap

One connection of those runs was then traced, since it lost 175,467 bytes under spraying. The tap with the earlier clock showed a long run of retransmissions,
which filled holes and stayed unclassified. The other tap then showed their originals, in order, and five in a row made the score say series. Now such a repeat
scores 1, not 4, and nothing if its vantage skipped bytes. That holds at a sprayed vantage that trails, under a further condition:

| Condition | Error in `bytes`: those runs, sprayed (0.6.0: 398,200; before: 587,786) | Gate, seed 7101 |
|---|--:|---|
| none | 342,598 | fails: `bytes` in six kinds of generated traffic |
| the score is below -2 | 389,481 | fails in six |
| the score is -8 or less, and the packet is not another vantage's latest | 394,799 | fails in two |
| **four segments are unclassified or were retransmitted into holes** | 410,871 | passes, with every cell unchanged |

A run that comes so soon that it passes for reordering was [mended later](last-misreadings.md). The rule adds 8 lines.

## Memory

The runs of unreported retransmissions lay in the full box, of 176 bytes, and took 24 bytes each. In the `cost` example a third of the connections
end with runs, about five each. They now stay in their stored form, each measured from the one before, in a box of 32 bytes that has room for two or so.
A change unpacks them, so a list of over 32 stays in the full box.

| a connection in `cost` | on the heap | encoded |
|---|--:|--:|
| 0.6.0 | 106 B | 104 B |
| before | 230 B | 132 B |
| packed | 141 B | 118 B |

Freeing the runs sooner was not tried. It needs a look at each acknowledgement on the fast path, or changes records whose D-SACKs are late. Half of
the runs left in `cost` are known to be acknowledged, and wait only for the next sweep. The machine was too busy to time the packing.

## Lines

`crates/tcp/src` gains 30 for the rules and 160 for the packing.
