# Overload: dropping the same shards, and pausing them

## Problem
A full buffer dropped from its fullest shard. Taps differ in that, so after an outage longer than the buffers, or under a fifth too much load, every shard had gaps and no record was whole.

## The order of dropping
Every tap now drops from the highest shard first. "Highest first" alone has a trap: one low shard that stands still for good fills the buffer, and then costs every healthy shard its packets.
So the choice is among the shards that trail at least half as far as the last.

## Pausing
[The protocol](../docs/protocol.md#pausing-shards) has the rules. These choices were reasoned, and the alternatives not built:

| choice | instead of | why |
|---|---|---|
| a flag in the acknowledgement, and parts without slices | the mode of stopped shards | entering that mode reloads all of a node's shards, and the slices would still cross the link. Separate state also cannot resume a panic |
| the speed of commits | the nodes' busy shares | those leave out TLS and cuts, and a link counts as busy only while taps queue for turns |
| ground lost in each sixth of 120 s | most nodes trail by 8 s and lose ground | a failover in the SYN burst does that |
| a buffer half full, and full within 240 s | nearly full | see the arithmetic below |
| one cut, to the measured share | a sixteenth at a time; or a deep cut and quick returns | every shard that returns has marked records for 298 s |
| returns as trials | a prediction | a link's spare room shows only when it is used |
| cut traffic is booked apart | as left out | a return picks up every open connection of its shards midway. At full load that is over a tenth of those that a minute counts, which makes rates null |

**Settling takes long.** Under 1.5 times the load, with a share s running from time T on, the backlog is gone at T(1-s)/(1-1.5s). For s = 0.51 that is 2.1 T.
A buffer of 130 s, the default at a full tap, is half full at T = 195 s. So records are late for 410 s at best. Waiting for two thirds would make it 540 s.
The price of acting at a half is that an overload which ends between 195 and 390 s pauses shards although the buffers would just have held.

## What real links showed
`experiments/overload.py`: three nodes, 144 shards, 2 M packets/s, links narrowed by `tc tbf` from about 30 to 20 Mbit/s. One run each, on a busy machine.
The speed is that of commits. These runs took the link's rate from the first minutes and without most headers, so the load was above 1.6.

| build | 14 taps | 42 taps |
|---|---|---|
| first, with BBR | 25 to 35% of packets lost, an election every few seconds, speed under 0.1 | the same |
| first, with Cubic | 1 to 2% lost, but speed 0.05 | speed 0.08 |
| copies come first | 0.62; after the pause 1.1 | 0.45, with 12 changes of capacity in 110 s |
| also slower ratings, and forgetting dormant connections | 0.60; then 1.1 | 0.59; then 0.9, and a needless second cut |

- **A link that stays full starved the copies.** Nothing held the analysis back, so commits grew, their stores passed the time limit, and were sent again. Pausing could not begin, since
  a standstill is not taken for overload. The simulator never showed it: its stores have no such limit. Now fewer taps send while a peer's copies arrive without a break.
  To stop a node's own intake while its commits wait would not do, since the full link is its peer's.
- **Capacity chased noise.** Above 100% there is no spare time, and so no dead band. Each move has slices sent again.
- **A pause made every open connection dormant**, 18,000 a node beside 9,000 others, and they were copied again every idle timeout. What forgetting them gains by itself was not measured.
- **Nodes that race ahead slow the others down**, by their copies. The slowest node lost ground while the records that came out showed a speed of 1.1. So the mean position counts too.

## Ten minutes at 1.5 times the load
The links followed an unloaded twin's, at two thirds of its rate, with 14 taps. A first try aimed the remaining shards at 80% of what the nodes carried. It kept 55% running, and was still 40 s behind after
450 s. So the aim is now 75%, but with a floor of 51% of the shards wherever that fits. The floor is there for the target of half. Three more tries were starved of processor, and say nothing.

| the taps' buffers hold | 130 s | 76 s |
|---|---|---|
| 70 of 144 shards are paused after | 180 s | 120 s |
| the last late record comes after | 490 s | the overload's end |
| whole records from then on, of the twin's | 51.3 to 51.5% | 51.3 to 51.4% |
| whole and punctual, in the ninth and the tenth minute | **51.4%, 51.5%** | **34%, 42%** |
| packets dropped; nodes fenced | none; none | none; two |
| all shards are back after the overload's end | 90 s | 170 s |
| `asymmetric_pct` of the ten minutes; the twin has 49.44 | 49.45 | 49.46 |
| `retransmitted_pct`; the twin has 0.6115 | 0.5987 | 0.5999 |
| the same of the last six minutes; the twin has 0.6118 | 0.5946 | 0.5919 |

- **In the second run one node never caught up.** Its link was full while another's carried two thirds as much. The likely cause, and larger runs, are in [a later entry](overload-on-real-nodes.md).
- **Loss is off by 1.9 to 3.3%, which is more than the fiftieth that we wanted.** It is the sample's error. In the twin's own records, the connections that these runs kept have 3.0% and 3.2% less loss than all.
  Random halves of its 305,000 connections with data have a standard deviation of 1.6%. Full load has 440 times as many. An earlier run with 42 taps was 2% too high.
- `sampled_pct` was within two points of the true share of packets in every finished minute.
- With 3.5 Mbit/s into each node, two taps still starve the copies: 0.4 MB takes over the 10 s that a store may, and nothing is committed or paused. That limit should not run while bytes move.

## The fault test
`overload` limits each tap's rate to each node. Four versions with `tbf` were too narrow for TCP to share, and fenced nodes or gave taps up.
It pauses 47 of 96 shards, restarts the leader, and sees all return.

**Its first run failed `Status`,** which counted no late record. In the sink, 93,324 came over 31 s after their batch, and one 70 s after its last packet.
Deadlines waited for the watermark, and the taps had held that back by up to 51 s, as they do for a backlog on a narrow link. No record came over 28 s after the watermark.

That rule was meant for a tap's own link. But a tap only sees that its turn is slow, and with few taps nobody has to wait for a turn. So a node's full link was charged to the taps too.
We narrowed the nodes' links to 1/1.3 of their traffic for 80 s, once for each row. The sink's range is for 31 and 28 s, since files' times were read in whole seconds.

| deadlines begin | taps | late in `status` | late in the sink | worst delay in `status` | in the sink |
|---|--:|--:|--:|--:|--:|
| with the watermark | 14 | 348,126 | 278,951 to 357,381 | 46 s | 46 s |
| with the watermark | 2 | **155,466** | 204,220 to 225,288 | **55 s** | 64 s |
| with the sealing | 2 | 210,293 | 191,668 to 217,193 | 64 s | 64 s |

Late records are now counted from the sealing, whatever the watermark does. The price is that `status` also counts those that only a tap's own link delayed, although the promise of 30 s excuses them.
Early exports and give-ups still go by the watermark. By the sealing, every open record would be due at once under a backlog of 25 s.
The scenario then passed with its checks unchanged, and counted 87,838 late records.

**[Mended later](overload-on-real-nodes.md#what-was-wrong).** With two taps, a node's full link still passed for slow taps there: 92,000 and 105,000 records were partial, and none with 14 taps.
And commits were said to trail only if they trailed the taps' watermarks. When all of those were held back, `status` gave no such warning, even 53 s behind the clock.

## What the simulator showed
- One large batch looked like a failed return, at a load of 0.3. A slip must now last 4 s.
- With a few thousand packets a second, traffic swings by a fifth from minute to minute, and the settled share was 0.35 to 0.53. With 60,000 it was 0.54 and 0.56. The test therefore charges each step alike.
- At that scale a commit's fixed parts take most of a link, so its test of narrow links checks exactness and the return, and no share.
