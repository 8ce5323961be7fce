# What the fixes cost

Each file in [bugs/](known-bugs.md) has its own cost. This is the sum.

## From 0.7.0 to 0.8.0

`crosstap bench` with its defaults, three times each and in turn, on an idle virtual AMD EPYC of 32 cores, whose processors waited 0.1 to 18 s in a run for their host. So the runs differ by a quarter, and the medians' ratio, 0.905, is rough.
It was 0.965 at e187e565, and 0.906 at 42889f94 on a quiet host.

| | de92340c | d2e235b7 |
|---|--:|--:|
| M packets per CPU-second | 4.68, 5.71, 4.54 | 4.23, 4.92, 3.96 |
| nodes' ns a packet | 126, 105, 137 | 152, 129, 162 |
| agents' ns a packet | 88, 70, 84 | 84, 74, 91 |
| commit bytes a packet | 1.44 | 1.62 |
| resident bytes per connection | 421, 434, 437 | 469, 468, 448 |
| partial records | 0 | 0 |

- An agent's default rings take 1 GiB, not 256 MiB, to hold as many frames of plain TCP as before. Mirrors in VXLAN, Geneve or GRE are parsed on one core. An agent [empties its rings](../docs/performance.md#a-live-tap) about 37% more slowly than 0.7.0, on one core and on four (024b28e3, with seed 55117). Shipping to Kafka was not timed again.
- The leader writes a small file every 2 s, and each share to ClickHouse a row every 5 s. Shippers read a folder's receipts at each listing, which about triples their requests. None of this was timed.
- A finished cluster goes on writing its statement. Each insert into ClickHouse takes one more query, each batch of receipts two listings, and each scrub a read of every index. None of these was timed.
- Each receipt from ClickHouse costs two more queries and a write to the sink. Every 5 s a share makes two more queries, and audits the newest minutes. A search costs one more query. `ship --once` lists the sink a second time, with its summaries, and a follower does so hourly. None of this was timed.
- In a bucket, a long report lists every summary's name. A tester's day with full load's number of files took 0.22 s, against 0.013 s. Long rankings of servers read every minute on a busy network.
- The kernel spreads frames over the rings by their flows, which [slows its receiving cores](bugs/rings-dropped-frames-with-room.md) by about a quarter, and by about a third together with the slots of `TPACKET_V2`. A [slew of a file's clock](bugs/clocks-that-drift.md#a-slew) marks short connections too. Large captures of several taps are read once or twice more, [for drift](bugs/clocks-that-drift.md).
- An upgrade can be a gap where two agents may time a frame differently. A tunnel that ends for good stays dark until the operator says so.
- With one voter, nothing is published while the other node is dead with the last commit unseen. No search of open connections works while most voters are down.
- A lone node reads its sink once a second, and starts 3 s later after a reboot. While one of two nodes is down, only admin commands about nodes work.
- Most give-ups of a stalled tap cut every open connection in two. A tap's narrow link marks records that were late. A node that falls behind is fenced even if its heirs must then evict.
- A connection's state has 16 bytes more, and a direction with several taps 16. Every new SYN looks among all dormant connections, and trains read each packet's length once more. None of these was timed.
- Catching up after a wait is slower on full links or with a slow sink, so more records are `tap_behind`: 1.35 to 1.51 M for 0.96 M after [a site cut of 60 s](21-nodes-on-one-machine.md).
- On full links, a fifth more records are `tap_behind` after a simulated site cut.
- A node's commit waits for its last proposal's answer. After a cut, a lone tap is back up to 0.15 s later.
- A direction leaves the fast path while a dead link holds its flight. Earlier releases read no new record file.
- The wire has changed, and the Raft log, connection state and summaries have version 5.

## From 0.5.0 to 0.6.0

`crosstap bench` with its defaults, three times each and in turn, on an idle virtual AMD EPYC of 32 cores. No difference in speed shows.

| | 0bfbd74 | ab95dbe4 |
|---|--:|--:|
| M packets per CPU-second | 4.00, 4.47, 4.41 | 4.33, 4.32, 4.43 |
| resident bytes per connection | 453, 447, 432 | 439, 442, 506 |
| worst delay, s | 19.7 to 19.8 | 19.8 to 19.9 |

- A failover with [very many shards](bugs/h15-many-shards.md#again-in-060) is slower, and can stall.
- Beside a [small node](bugs/small-node-among-large.md), large ones evict sooner.
- A quiet pipe's records come up to 2 s later. Long pipes are parsed twice, and some sets of captures are read once more.
- Some sound captures now have a gap, and some sets of files are refused that were split into taps.
- The only voter waits at its start for voters in its file that were never added.
- The wire has changed. The Raft log has a new kind of entry, deltas a new envelope, and a data directory one new file.

## From 0.4.0 to 0.5.0

`crosstap bench` with its defaults, three times each and in turn, on an idle virtual AMD EPYC of 32 cores. No difference shows.

| | 894241f | da61a8e |
|---|--:|--:|
| M packets per CPU-second | 4.05, 4.53, 4.21 | 4.47, 4.53, 4.22 |
| resident bytes per connection | 438 to 452 | 435 to 461 |
| worst delay, s | 19.7 | 19.7 |

- `analyze` takes over a third longer on large sets of several taps, [for one more reading](bugs/clocks-compared-only-at-the-start.md).
- A node's start can take up to 3 s longer if an address is silent. It gets no first shard until it has heard the taps.
- A node publishes nothing for a write and a read of its mark after a fencing, or after the sink has failed for 5 s.
- A node that is stalled at an election is fenced 3 s later.
- A further recording of only some taps waits for `max-lag`, and is partial.
- Short connections that cease on a silent link, and some pipes that do not flush, now have a needless gap.
- The wire has changed. The Raft log has two new kinds of entry, and a data directory two new files.

## From 0.3.0 to 0.4.0

`crosstap bench` with its defaults, three times each and in turn, on an idle virtual AMD EPYC of 32 cores. No difference shows.

| | 7c3bdc1 | 3d1f9fa |
|---|--:|--:|
| M packets per CPU-second | 4.32, 4.53, 4.42 | 4.54, 4.41, 4.31 |
| resident bytes per connection | 436 to 441 | 435 to 462 |
| worst delay, s | 19.6 to 19.7 | 19.8 |

That run has no capture files and no distance. Files that start or end apart are read up to five more times, and a node with little memory needs more round trips
for a batch. A node that keeps failing stays without shards for up to 30 s, and an agent that is killed behind a proxy is waited for up to `max-lag`.
The wire changed, so the two releases cannot run together. Stored formats kept their versions.

## From 0209a84 to 0.3.0

### Speed and memory

`crosstap bench` with its defaults, three times each and in turn, on an idle virtual AMD EPYC of 32 cores. 1b175ea has all the first
fixes, and lacks some from the second looks.

| | 0209a84 | 1b175ea |
|---|--:|--:|
| M packets per CPU-second | 3.67, 3.76, 3.65 | 3.99, 4.18, 4.09 |
| agents, ns a packet | 105 to 108 | 102 to 111 |
| nodes, ns a packet | 161 to 166 | 137 to 142 |
| wire bytes per packet | 9.75 | 6.92 |
| commit bytes per packet | 3.27 | 1.52 |
| bytes per connection in tables | 231 | 236 to 239 |
| resident | 599 to 646 | 433 to 462 |
| worst delay, s | 20.2 | 19.8 |

The gain is from the longer batches and the codec, which came before the fixes. Against that state, [giving up folding](review-of-speed-work.md)
doubled the bytes on the wire and cost 14 to 22% of the speed, on busy cores. Long pipes into `analyze` take two to three times the processor,
and every capture file is read once more for its drop counts.

### Availability

- No cluster is founded while its sink is away, and a node publishes nothing until its peers have confirmed the sink.
- A node that restarts twice in 10 s has no shards for 13 s more. One whose Raft log hangs for 60 s exits.
- Heavy taps are given up, and no longer waited for, if most nodes' own links are too narrow.
- `status` takes up to 0.3 s longer, and 1 s just after a death.
- More records are partial, each for a cause that used to go unmarked.

### Formats

The wire, records, summaries, shard deltas and the Raft log are of version 3, and slices and spools of version 2. Older stored ones are read.
Nodes and agents of two releases cannot run together, and there is no way back.

## In 0.7.0

`crosstap bench` with its defaults, three times alternately on an otherwise idle AMD EPYC of 32 cores. The second column includes open connections and the traffic metrics' summaries.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| M packets per CPU-second | 3.60, 4.23, 4.50 | 3.83, 4.24, 4.31 |
| the nodes' ns a packet | 150, 136, 127 | 157, 142, 139 |
| commit bytes a packet | 1.52 | 1.66 |
| bytes a connection, in tables | 239 | 258 |
| the same, resident | 436, 445, 438 | 448, 455, 445 |

The total is within the noise, but the nodes took 4 to 9% longer in each pair. No change was measured alone.
The crates' `src` folders gained about 12,400 lines and lost 6,600, tests in them included. `inputs` lost 1,400 net, and `tcp` gained 1,100, where the aim was none.

## With the column codec, rows and spans

`crosstap bench` on an idle machine of 32 cores, alternately with 80ce08a3, in M packets per CPU-second. The aim was 1.4 times, and is missed.

| build | seed | 80ce08a3 | new | ratio of medians | agents, ns | nodes, ns | resident, B: 80ce08a3; new |
|---|--:|---|---|--:|---|---|---|
| ac9d4894 | 1 | 4.14, 4.35, 4.28 | 4.86, 4.62, 4.19 | 1.08 | 88, 91, 99 | 118, 126, 139 | 438 to 479; 392 to 432 |
| 07fc9968 | 58213 | 4.05, 4.90, 4.33 | 4.95, 5.27, 4.52 | 1.14 | 86, 80, 93 | 116, 110, 128 | 455 to 484; 429 to 459 |
| c5272db7 | 77190 | 4.12, 4.36, 4.07 | 5.12, 5.39, 4.99 | 1.24 | 81, 77, 83 | 114, 109, 117 | 399 to 406; 366 to 415 |

In the last row, wire bytes fell from 6.91 to 3.91, and commit bytes from 1.51 to 1.40. The whole was not timed with AVX2 alone.

At 07fc9968 on six cores of a busy machine, agents took 63 ns and nodes 97. Why the idle machine is slower was not traced. There the first touch of memory was 10 ns in the agents' process.
Earlier, a node's threads other than workers took 21 ns. [Rows](rows-at-the-tap.md), [the codec](column-codec.md) and [spans](spans.md) have the stages' profiles and attempts.

## After the second pass over taps and nodes

`bench` on an idle machine of 32 cores, in turn with 80ce08a3. M packets per CPU-second:

| | seed | 80ce08a3 | this | ratio of medians |
|---|--:|---|---|--:|
| 90b0ac18 | 55813 | 4.10, 4.44, 4.29 | 5.22, 5.32, 4.47 | 1.22 |
| 705d4859 | 30477 | 4.94, 4.80, 4.69 | 5.56, 5.22, 5.57 | 1.16 |

The host held the processors back for 8 and 11 s in the third pair, and under 0.4 s in all other runs. **So the gains that a busy machine showed do not show on an idle one.**
At 705d4859 agents took 73 to 78 ns for 90 to 93, and nodes 106 to 114 for 110 to 123. A connection was 422 to 448 B resident, for 485 to 497.

## At 4db776a0

Alternately on an idle machine of 32 cores, with `taps=14,seed=68207`, in M packets per CPU-second. The last three kinds ran at once. **All four aims are missed.**

| `bench --profile` | 80ce08a3 | 4db776a0 | ratio of each pair | aim |
|---|---|---|---|--:|
| `full,scale=0.01,duration=50s` | 4.14, 4.06, 4.48 | 4.81, 4.54, 5.19 | 1.16, 1.12, 1.16 | 1.4 |
| `full,scale=0.005,packets=60,duration=22s` | 3.21, 3.08, 4.12 | 3.41, 3.45, 3.42 | 1.06, 1.12, 0.83 | 1.3 |
| `full,scale=0.002,packets=10,duration=22s` | 1.69, 1.60, 2.23 | 1.57, 1.59, 1.55 | 0.93, 0.99, 0.70 | 1 |
| `lone-syns,pps=300k` | 0.63, 0.72, 0.94 | 0.65, 0.63, 0.68 | 1.03, 0.87, 0.72 | 1 |

The host held the processors back for 1 to 5 s in each run of the first two pairs. The third pair is uneven: 0.2 s for 80ce08a3, and 33 s for the other.
In `full`, agents took 76 to 87 ns for 95 to 110, and nodes 117 to 133 for 129 to 141. A packet took 3.90 B on the wire for 6.90, and 1.39 B in commits for 1.49.
A connection was 408 to 417 B resident for 466 to 471, and 247 to 249 B in tables. The worst delay was 20.1 s.
