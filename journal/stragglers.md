# What made single nodes and shards fall behind at full load

At [full load](full-load-with-turns.md) most records took 22 s, and most of a dead leader's 25 s. But each run had a few shards, or one node, that took 28 s or more.
We had put that down to the hosts' stolen time. The nodes' logs of every copy showed four causes of our own.

Each change has a unit test that failed before it. **None was run alone on separate machines,** since a run takes 70 core-hours, and two sets of machines differ by more than one change gains.
The first two came together, and then the other two.

## Shards waited for their state
A move made its target the standby, and let it fetch up to 10 MB/s of what it lacked after the hand-over. That fetch is one new TCP stream on busy links, so 4 to 8 MB took 1.2 s.
The shard stood still meanwhile. A failover had the same wait wherever the dead node's standbys were new, and took 2.3 to 3 s to start such shards, against 1 s for the others.

A standby now copies the earlier deltas while the shard runs, and the hand-over waits for that. A failover picks the node that holds most of the state. A shard with all its state at hand loads in 0.15 to 0.3 s.
The price is copies for standbys that never take their shard, and that a slow node is relieved a few seconds later if its targets hold nothing.

## A late rival deposed the new leader
openraft grants a pre-vote while an election is under way. A distant voter got its pre-votes after the others had voted, and campaigned in the same term under a higher name.
It could not win against the new leader's lease, but its answer to a heartbeat ended that leader's office. That cost 1 s. This is read from five nodes' timestamps and openraft's source, and was not reproduced.

A voter already refused pre-votes while its vote was being synced. It now does for a round trip longer. Letting the deposed leader campaign again at once was the other option, and would have been a new rule.

## One slow peer passed for a full link
["Copies come first"](overload.md) cut a node's senders from 24 to 3 when any one peer's copies had been arriving for 2 s. About one copy in a thousand takes that long.
The node then received 210 MB/s where it needed 290, with idle cores, for 10 to 15 s. In one run three nodes did so, each just after such a copy, and 5.9 M records were late.

It now takes over a quarter of the peers. In the simulator's site cut on narrow links, that raised the mean of ten seeds' worst delays from 31.4 to 31.9 s.

We guessed that BBR made the slow copies, by keeping a low estimate for a stream that mostly idles. Cubic was no better, on another set of machines:

| a copy's time in ms | median | 90% | 99% | 99.9% |
|---|--:|--:|--:|--:|
| BBR, two runs | 370, 399 | 878, 872 | 1,343, 1,309 | 2,049, 1,926 |
| Cubic | 322 | 744 | 1,420 | 2,384 |

## Record files piled up beside a slow node
Files passed over any node that was rated down, and went to the next in turn. That node got two to four times its share, 32 to 40 MB from single peers, and was rated down in its turn. The rule is gone.

## Copies piled up behind slow and absent nodes
The same pile had two more causes, which we found in the logs of the site cut that cf5fbd9d failed. We had suspected the advance copies, wrongly or at least not alone.
Files also pass over a node whose last copy was slow, and over one that is down, and all went to the next in turn. That copy was then slow for its size, so the next commit passed over one node more.

One node that was catching up sent 41 MB to node 6, then 39 MB to node 8, 66 MB to node 9 and 92 MB to node 10, in place of 10 MB each. Each took 3 to 6 s, and its commits waited for them.

Turns now go round the nodes that are up, and no node gets a second group of a commit while another has none. While a site is down, the node after it gets four files of the others' commits, where it got seven.

## A hiccup passed for a full link
In cb38d84c's second run, a host took 3 to 5 of a node's cores for 4 s, just before the leader died. All its peers' copies queued up, so it cut its senders from 24 to 3, and doubled them only every 8 s.
With idle cores it received 73 to 94 MB/s for 6 s, and 150 to 240 for 8 s more, where it needed 250. The leader took that for a narrow link, and rated it at 32%.
About 30 of its shards moved while they were up to 17 s behind, and their records took up to 31.6 s. Nodes do not log the cut, so this is read from the rates, which match its steps. Two nodes showed the same rates in the first run.

One queue cannot tell a full link from a node that stood still, but what follows can: on a full link the queue comes back. So the senders now double every second after a first queue, every 3 s after a second, and every 8 s from then on.
A full link pays with two more rounds of queueing. The simulator's tests of narrow links pass as before.

| full load, on the same set of machines | worst delay, s | late records |
|---|---|---|
| before | 32.5, 31.6 | 312,073; 125,486 |
| after | 25.9, 27.9, 25.8 | none |

That is not the change's gain alone: the nodes' places were dealt anew in between, and the second build also has four small savings of processor time (82 and 83 ns a packet before, 80 to 85 after).
We weighed a higher floor for the senders, which a narrow link cannot bear, and a quicker rating, which would move more shards for hiccups. Neither was built.

## The test's own limit
A generating tap takes 1.1 to 1.4 cores, on two threads. A busy host left one machine only 2.6 of its 8 cores. So a machine with three or four taps fell behind in five runs,
and once one with two, which made records partial. Since [the generator works ahead](generating-in-lanes.md), machines with three taps have kept up.
