# What a missing tap costs a node

## Problem
With a site cut off for 20 s, catching up was bound by the processor. A node needed more for each packet just when it had least to spare:

- Any mark sent a lone SYN down the general path, and so did a single later piece in its shard.
- A SYN that was due moved into the compact table, and was stored again.
- Every exported or closed connection searched a tree of later pieces. Every record sorted and counted its 20 missing taps.
- A direction that had lost one of two taps in series took the general path for good.
- 140 taps have more pairs than the summaries' table held, so nearly every booking encoded and decoded a row.

## Design
- A narrow row's shape holds its reasons and its booking's scope. A row can stand for a booking alone. A run of rows shares its missing taps.
- The SYNs that are booked early stay in their log. One time and one flag in the delta say which are counted, and how. One that is counted otherwise moves to the table,
  and so do all when the flag changes. A flag for each row would have stored their blocks again.
- Later pieces are in a hash table. A delta sorts those that it stores.
- A sole vantage gets spans. [The first attempt](spans.md#each-change-by-itself) had looked for it again after the timing had moved the direction's numbers.
- A worker's summaries may take an eighth of its share of a commit's budget, and at least the old 1.5 MB.

## Result
The replay of [the flat profile](flat-profile.md#method) took two full-size shards of `syn-burst,packets=288,burst-at=1s` for 40 s. From the tenth second on, 20 of the 140 taps
were dead. Or for 18 s each step was followed by `export_due`, for all that was 1 to 3 s old. Figures are the worker's time over that before, from one run with all versions on one core. Columns accumulate.

| | narrow rows and hashed pieces | sole vantage and pairs | booked in the log |
|---|--:|--:|--:|
| waiting for 20 taps | 0.90 | 0.85 | **0.84** |
| 20 taps dead | 0.94 | 0.87 | **0.87** |
| both | 0.90 | 0.84 | **0.82** |
| one tap dead | 0.96 | 0.92 | **0.92** |
| evicting, with 14 MiB a shard | 0.95 | 0.90 | **0.89** |
| nothing wrong | 1.01 | 0.98 | **0.98** |

Without the early burst, the sole vantage alone gave 0.96 with dead taps, and the pairs alone 0.95 while waiting. The sole vantage costs `bench` up to 1%.
For nothing but lone SYNs while waiting, booking in the log gave 0.75, and took deltas from 52 to 28 B a SYN.

Records and bookings have the same digests as before in all these modes, and on SYNs and `packets=10` also with a restore after every third step. Under eviction that holds only for equal memory: a tracker grew by some bytes,
and a SYN in the log takes less than in the table, so other connections can be evicted.

## What is left
- Every established connection is booked at each `export_due`, and builds its record up to four times a step. Booking less often would change the means of RTT.
- A vantage that has died takes the general path until it is retired.
- An evicted SYN still moves into the table first, and gets a row among the servers.
