# One slow node, and one slow core

## The problem

On seven machines at two thirds of full load, one machine lost up to 3.2 of its 8 cores to its host, and set the pace for all.
Load shedding acted only once a node was seconds behind, moved an eighth of its shards at a time, and was forgotten by the next leader.
Within a node, each thread owned its shards, so a slow core held up the commit while others idled.

## Placement by capacity

A node reports how busy its workers and its link are. The leader turns that into a capacity for each node, which is replicated, and all placement
is in proportion to it. `docs/protocol.md` has the rule. Choices, and what was weighed against each:

| choice | instead of | why |
|---|---|---|
| time for each analysed batch | the busy share of each second | that reads 100% both for a node that catches up after a takeover and for one with three times too much |
| wall time of tasks | their CPU time | a core that the host or a neighbour takes away shows only in wall time |
| busy time for each shard | for each packet | a node with an elephant's shard is then relieved of others. The elephant moves only by chance, so it is not chased |
| a node may use a third of the typical node's spare time | equal busyness for all | one rule gives stillness at light load, a dead band, and a way back up for a node whose busy time does not shrink with its shards |
| at most 100% | more for quick machines | the median is the measure, so a few quick machines would gain the rest little |

These were reasoned, not built. The chosen design was simulated beside load shedding, with one commit in flight and no turns:

    cargo run --example recover -p crosstap-sim -- kill-leader --taps 14 --shards 140 --pps 40000 --headroom 100 --late-tap --analysing A --slow-from-s S --seed N

Seven nodes, one of them at half speed, and the leader killed at 40 s. Worst delay in seconds, for seeds 1 to 3:

| workers busy | slow from | load shedding | capacity |
|---|---|---|---|
| 50% | the start | 25.1, 24.4, 24.8 | 23.1, 22.9, 23.1 |
| 50% | the kill | 24.0, 24.6, 24.4 | 22.7, 22.8, 23.8 |
| 65% | the start | 26.6, 27.7, 27.9 | 24.4, 24.5, 25.1 |
| 65% | the kill | 26.6, 27.7, 31.1 (494 late) | 26.4 (one node fenced), 25.6, 25.4 |

That one fencing was not traced. A first try with 28 shards and 8,000 packets/s fenced two nodes, after the rating of one had fallen four times in 11 s. Probably a single shard
was more than one thread could do, which no placement cures. The simulator lacks the excuse for long batches that real nodes have.

[Runs on separate machines](full-load-with-turns.md#what-was-changed-before-that) later narrowed the band for busy workers, and made the figures medians.

Load shedding also reacted to a slow disk. Capacity does not: a commit goes round a slow disk anyway.

## Any thread takes any shard

A shard is split in two. Its coverage, queue and position stay under one lock, where a step is planned in microseconds. Its tables are lent to a thread for that step.
Every job from the node therefore sees the shard as if the step were done, and no job waits for a thread.

| rejected | why |
|---|---|
| holding the node's jobs until all threads are idle | a tap that is given up on changes four times a second, and a step takes 0.1 to 0.2 s at full load |
| scheduling on the node's logic thread | two wake-ups for each task, and 1,024 tasks a batch on a lone node |
| stopping analysis for a cut | one long step would idle all threads. Instead a shard's records go to the commit that is being cut until it has given its delta |

The tables' budget is now shared by the whole node. One share for each thread is never lent, as before.
