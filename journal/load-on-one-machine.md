# A kill in a SYN burst, at the most that one machine carries

b578988 without link-time optimisation, on a virtual AMD EPYC of 32 cores. Six nodes in three sites had three workers each and 192 shards, and wrote to a directory.
Fourteen live agents generated `syn-burst,packets=288,taps=14,burst-at=25s,duration=100s` with new seeds, one of them with `--lag 3s`. A node was killed at 60 s, and started again at 85 s.

A delay runs from when the late tap sealed the batch of a record's last packet, by its history, to the file's change time in the sink. These are all the runs, but for a trial of the script.

| `scale` | victim | `--memory` | processor busy before the kill | packets | records | partial | worst delay | by `status` | late | highest resident |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.04 | the leader | 4GiB | 46% | 3.50 G | 25.8 M | 0 | 19.6 s | 22.4 s | 0 | 617 MiB |
| 0.056 | the leader | 4GiB | 65% | 4.90 G | 36.1 M | 0 | 20.3 s | 21.6 s | 0 | 758 MiB |
| 0.056 | no voter | 4GiB | 72% | 4.89 G | 36.1 M | 1, `ambiguous` | 20.3 s | 23.2 s | 0 | 903 MiB |
| 0.056 | no voter | 4GiB | 57% | 4.87 G | 36.1 M | 5, `ambiguous` | 19.9 s | 22.9 s | 0 | 907 MiB |
| 0.056 | no voter | 448MiB | 70% | 4.89 G | 38.8 M | 31.4 M, for evictions | 22.7 s | 22.9 s | 0 | 459 MiB |

In every run the packets read, counted, committed and in the sink are equal, `verify --sample 100` passes, and only the victim was fenced.
`status` gives a worst delay of up to 3 s more than this method, which was not traced.

The last budget was meant to leave room for a quarter of the burst. It was worked out for six nodes, and left far less: 30.9 M records were evicted, 471,000 of them with a
completed handshake. One node's peak was 11 MiB over its budget. The likely cause is that it took in whole batches, which [it no longer does](bugs/r3-batch-beyond-the-budget.md); this run was not repeated.

Loopback has no limit like the network that held [full load](full-load.md) back, so these runs do not show that full load holds.
