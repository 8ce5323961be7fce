# Taps send in turns

## Problem
After any stall every tap has a backlog. Credit limited a node's memory, but not how many taps sent at once. TCP shares a link by streams, so the copies of
other nodes' commits got a few parts in 160 of it, and every commit waited for the fullest link.

Credit also had to guess whose fault a backlog was, from how many messages were on their way and how old they were. That took four rules. A node's full link
still passed for slow taps, and a narrow link [could be excused for ever](bugs/window-taken-for-a-narrow-link.md).

## Design
[The protocol](../docs/protocol.md#turns) has the rules. The node alone decides, from one pool of memory and one line of requests. It also tells each tap how long it kept it waiting,
so the tap's account is a sum of times.

- **Each node has its own order among equally old requests.** Otherwise 21 nodes would call on the same 24 taps. With 1 Gb/s at each tap, that is 143 MB/s for a node that needs 175. This was reasoned, not run.
- **Each tap has turns from two nodes, on average.** With few nodes, taps on modest links must all send at once. A fixed sixth of the taps would cut a lone node's intake to a sixth. Also reasoned.
- **Time is the tap's until the node says otherwise.** On a narrow link the request itself waits behind the last turn's bytes, so "I have asked" proves nothing.

## What failed
**Asking for every step.** That adds a round trip to every batch, and allows one step in each round trip. In the simulator's test of starved nodes, where taps' messages take 4 s,
the cluster fell behind and 807 of 1,867 records were partial. Standing turns mended that, and light load needs no requests.

**Counting turns in bytes, by the measured rate.** The limit was the best delivery rate of 10 s, times 200 ms or three round trips. Bytes are counted a message at a time, and the best rate is
seen just when no copies arrive. So up to 36 of 42 simulated taps sent at once, where 12 were meant to. A count needs no estimate, and is the same at any scale.

These ran with one commit in flight and slices of format 2. Each cell has the worst delay in seconds, for seeds 0 to 2.

    cargo run --release -p crosstap-sim --example recover -- FAULT --seed N --sites 7 --shards 42 --pps 30000 \
        --packets 150 --late-tap --cutting 0.1 --upload-ms 500 --usable-kib 4096

| | `kill --headroom 1.5` | `site-cut --cut-ms 20000 --headroom 2` |
|---|---|---|
| Credit | 30.8, 29.6, 29.3 | 34.9, 33.7, 33.3 |
| Turns by the measured rate | 29.4, 27.6, 27.6 | 35.9, 32.9, 37.3 |
| **12 turns, as the rule gives** | 27.6, 27.9, 27.6 | 33.2, 34.1, 32.6 |
| 7 turns | 27.2, 29.3, 31.2 | 32.9, 35.4, 34.2 |
| 4 turns | 27.4, 27.4, 27.6 | 31.1, 31.1, 33.2 |

Four turns do best, but a simulated stream has no slow start and a simulated tap no link of its own. So we kept the larger number.

## What the limit on senders gains by itself
These ran with four commits in flight and slices of format 3, with and without the limit. Copies were then a larger part of the bytes, so the lower rows
use `--pps 120000 --packets 1500 --usable-kib 6144`.

| | Kill | Site cut |
|---|---|---|
| All taps at once | 31.7, 28.9, 29.6, 28.7, 31.2 | 35.6, 37.0, 35.5, 43.5, 39.3 |
| 12 turns | 30.7, 28.5, 35.5, 26.9, 32.9 | 36.7, 36.7, 36.5, 38.2, 37.9 |
| More slices: all at once | 25.8, 27.8, 27.6 | 35.7, 35.4, 33.1 |
| More slices: 12 turns | 25.8, 27.5, 27.1 | 31.7, 36.6, 32.3 |
| More slices: 4 turns | not run | 30.4, 29.8, 28.7 |
| More slices: credit, one rationed commit, format 2 | not run | 30.7, 32.0, 31.7 |

**So turns gained 2 s after a kill with one commit in flight, and nothing beyond the noise with four.** No build with 12 turns kept the deadline after this site cut.
The last row's links are wider, since headroom is a multiple of a build's own traffic.

A simulated copy has one stream where a real one has up to four, so a real large copy's share of the link is nearer to that with 4 turns. Only real links can settle the number.
[They did](full-load-with-turns.md#what-failed): four are too few.

With links a fifth too narrow for 96 s (`none --headroom 0.8`), the worst delay was 74 to 93 s with the limit and 70 to 78 s without. Two seeds of five had partial records either way, which we did not trace.

At 8d5ca556, seed 4 of the site cut failed as `NeedlesslyPartial`: 77 s after the cut ended, a node that had been given 12 of the 42 shards evicted 36 of 27,846 records. The trial allows no eviction, although a node has only 4 MiB.
With evictions allowed, every other check passes; the trial checks no deadline. At 5eb2b491 seeds 0 to 4 all pass, with worst delays of 30.3 to 34.7 s, but 70 s after the cut their shards still trail and are spread unevenly.

## Turns that drive a link into loss
Three nodes took 2 M packets/s from 42 taps. Then each node's link was narrowed for 60 s to two thirds of its load, by a token bucket with 100 ms of queue.
The rule for taps' own links gives 28 turns there. BBR does not slow down for loss, so Raft's and the taps' heartbeats stalled for seconds. Each figure is one run, on a busy machine.

| | Packets dropped on one link | Nodes fenced | Commits behind at the end, s |
|---|--:|--:|--:|
| Cubic, 28 turns | 2% | 1 | 60 |
| BBR, 28 turns | 57% | 5 | 58 |
| BBR, 12 turns | 38% | 6 | 56 |
| BBR, 6 turns | 17% | 0 | 28 |
| BBR, halved while heartbeats are late, down to 6 | 29%; 34% | 0; 4 | 56; 56 |
| BBR, halved while copies queue up | 27%; 37% | 1; 6 | 50; 58 |
| **BBR, both rules** | 13%; 14%; 17% | 0; 0; 0 | 26; 26; 32 |

The link alone makes 22 s. With both rules no leader was lost. A fixed six would do as well here, but would starve a cluster whose taps have modest links.
Late heartbeats (`ingest/turns/stutter.rs`) tell the two apart, and change nothing with 21 nodes and 140 taps, where that rule is not the one that counts.
A pause of the node passes for stutter too, and the turns then take up to 25 s to come back.

## Costs and checks
- An idle link carries four messages a second from the node, where credit made it eight. The processor time was not measured.
- An hour of sparse traffic, `carrier,taps=3,pps=20,packets=20,duration=60m`, replays into three local nodes in 0.9, 1.2 and 1.6 s, against 1.1, 1.1 and 1.3 s with credit. The machine was busy, and the builds differ in more than turns.
- Most simulated steps fit a standing turn. So 120 seeds also ran without any, and again with 30 kB of memory for turns. Only 2620007 failed, as it does with credit, for [a known reason](bugs/refused-within-max-lag.md).
