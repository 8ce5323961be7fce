# Routes

A model staged one change of route in a lab of Linux routers. `report asymmetry` showed it as 22 pairs of taps, led by "nat-out, nat-out", with no prefix and no time.

## Decided

| Question | Choice | Why not otherwise |
|---|---|---|
| What counts | Established connections, once, under their final taps | Failed handshakes are nine tenths of all and have no way back. A flood would fill the tables, and bare rows would need a booking each |
| Where the order comes from | The connection's own hops when it is counted, as 64 bits beside its taps | The table of links has both `a>b` and `b>a`, and cannot say which is a route's way out. Clients inside and servers inside use the same taps in opposite orders |
| Taking a count back | With the order that the connection shows by then. A reader takes what falls below zero off the largest row with the same taps | Keeping the counted order would add 16 B to every connection's state. Sums by taps stay exact, and only the split between two orders can be off |
| Since when | A minute is dated once its files are summed, and digests keep the first and the last | Dating each booking would keep the minute of a count that was taken back |
| Partial connections | Booked apart. They join a whole route with the same taps, unless a whole route has those and missing ones | Leaving them out would blank the report while any one of 140 taps is away. Counting them plainly would show `a > c` as a new route while `b` is away |
| A NAT's legs | Each counts under its own key. They are joined only where all inside legs took one route | The legs meet in no shard. The sample that pairs them has no taps, and would give estimates |
| The prefix | The table of autonomous systems', else a /24 | The lab's /25 that moved shares its /24 with one that did not |
| Room | 4,096 rows in each of four tables. The rest is folded, with a bound on each row's error | As for [servers](summaries.md) |

## Measured

The machine was shared and its load average over 100, so times are upper bounds.

| | Before | After | Method |
|---|---|---|---|
| A worker's instructions a packet | 708.8 | 715.1 | `.ci/count-instructions.py`, with and without this change alone |
| Files, bytes a packet | 0.09 | 0.10 | the `tracker` example, `full,scale=0.004,taps=140,duration=30s`, likewise |
| Its peak resident memory | 1,092 MB | 1,046 MB | the same runs, one each: no rise shows |
| A day's digest, 140 taps | 3.53 MB | 3.76 MB | the `week` example, likewise. It was 4.03 MB once busy prefixes kept their sums, with the additions for `report changes` |
| Summaries of a bench, beside 19.8 MB of records | 2.44 MB | 3.54 MB | `bench --profile full,scale=0.002,taps=14,duration=40s`, 6678324b and f3eface3, which has the additions for `report changes` too |
| Nodes' resident memory a connection | 672 B | 624 B | the same runs, one each |
| `report routes` over a week or an hour | | 0.39 to 0.95 s | the `week` example on four cores, two runs of three questions each |
| The same by prefix | | 0.35 to 0.53 s | |
| The four requests of the console's view, together, over the week | | 1.3 to 1.7 s | `curl` on the same four cores, three times |

In the lab, with three live nodes and a declared NAT, a /25 began to answer by another peer at 14:51:13. The first row by prefix was that /25, new since 14:51.
With the NAT undeclared the move is two rows, since translated and untranslated connections then show different taps.

The week's 155 M connections choose their taps independently of their million servers, which is the worst case. In total, 33% are folded, and an unlisted route has at most 0.015% of all.
By prefix, 94% are folded and 54% have no prefix, so only the few dozen busiest prefixes have usable rows. A commit's 26,000 connections are folded before any of them can add up.
Nobody has measured a real carrier's mix.

## What failed

- The first fold kept a prefix only if one of its routes led. A busy prefix that was spread over many routes was lost whole, and the bound on the week was 1,174,030 connections. Keeping the sums of the busiest others made it 70,642.
- The first prefixes were one bit too long. An IPv4 range ends one 128-bit step after its last address, not at the next address.
- The legs were first joined only if their counts were within 1%. In a range that is open to the present they differ by a commit, and the row fell into three in 16 of 19 polls. A tenth is now allowed, and the surplus is unknown.
- Under spraying, 2% of the connections took the taps of two branches for neighbours, which made seven rows of one route. A link now needs ends without a rival.
