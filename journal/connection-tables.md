# Connection tables

## Problem
A half-open IPv4 connection may cost 64 B of resident memory. Its key and state take 48, which leaves 16 for the index,
the timer, the eviction order, change tracking and the allocator. Records must close exactly at their timeout, memory must
follow the load both ways, a shard's budget can be 30 KB, and no call may stall.

## Layouts
`experiments/tracker`, `layouts`: 6 M IPv4 entries in all, steady arrivals and expiry, no decoding and no records. Bytes
are allocated bytes. Times are wall time of one run on a shared Xeon virtual machine with a load of about 50 on 32 cores,
so only large differences count. The experiments include the tracker's own source files, and build at commit 12efa07.

| layout | entries a shard | bytes | ns an entry | worst step |
|---|---|---|---|---|
| entries inside a Swiss table, a queue of keys as timers | 48 k / 136 k / 6 M | 156 / 125 / 159 | 153 / 109 / 227 | 16 / 35 / 884 ms |
| slab with LRU links, Swiss table of slot numbers | the same | 71 / 66 / 71 | 148 / 111 / 170 | 5 / 6 / 401 ms |
| **dense pages with a time bound each, own index** | the same | 60 / 60 / 60 | 97 / 93 / 202 | 5 / 6 / 43 ms |

Neither loser gives memory back, and the second would also pay two cache misses per run to relink an established
connection. In the chosen layout a packet only sets a bit in its page's header. Expiry reads the pages whose lower bound
of "last seen" is due, and eviction uses the same bounds, one per rank, to find the oldest exactly. Removal moves the last
entry into the hole. That costs a second index update, and it mixes ages within pages, but there is no free list and no
compaction.

The index is its own code because `hashbrown` has no prefetch, only doubles, and rehashes all at once.

## What went wrong on the way
| guess | what happened | now |
|---|---|---|
| The compiler will vectorise a loop over 16 tags. | It did not, and tag matching showed as over a tenth of a lone SYN's time. | `wide` |
| Allocated bytes are resident bytes. | Under mimalloc, index parts of 32,768 entries gave 62 to 66 B resident for 60 allocated. | parts of 4,096, sizes just under the allocator's classes, 7 to 10 entries a bucket: 60 to 62 B |
| Freed pages go back to the system. | After 10 M entries expired, glibc kept 593 MB and jemalloc 456. mimalloc 3 keeps all until it is busy or asked, then about 2%. | the process must ask |
| Huge pages will matter. | Nothing for lone SYNs, 5% at full load (one pair of runs). | left to the allocator |
| Victims are cheap to find. | Reading stale pages again took 28% of a burst under a tight budget. | bounds are made exact while listing: 13% |

## The merge
One step's runs are chained by key in a scratch table, and each key is looked up once. Figures are CPU time a packet at
full load's share per shard, with decoding and analysis. Each pair was measured on the same code otherwise, but the
analysis and the generator changed between pairs.

| change | before | after |
|---|---|---|
| merge references into rows of decoded segments, with the heads in registers, instead of copying segments out of cursors | 50 | 41 |
| prefetch each run's bytes and each connection's boxes | 91 | 85 |
| take IPv4 and IPv6 in turn | 85 | 78 |
| the connection's fused check and update | 80 | 74 |

Copying a segment straight after decoding it field by field stalls on store forwarding, which was not expected at all.

The aim was 45 ns, and it is missed: about 70 ns with the machine's cores oversubscribed. The profile gives decoding 22%,
grouping, look-up and merging 30%, and the inference most of the rest. The tracker's part is spread thinly over cache and
branch misses, with no line above 2.4%. Halving the prefetch distance, or fetching more of each run, changed nothing. A
lone SYN takes about 300 ns against an aim of 200, with no line above 4%. Most SYNs now wait in [a log](lone-syns.md), where
expiry moves nothing. [Later work](node-cpu-time.md) brought the 70 ns down to 55.

## Many connections on one key
They are separate entries under one hash, so half-open ones stay compact, and at most 64. A short cut that fed the newest
connection while its siblings were silent gained nothing on the `nat` profile (243 against 249 ns a packet) and was
dropped. A SYN flood on one key costs 2.8 µs a SYN, since each is offered to all 64.
