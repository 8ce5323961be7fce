# Idle links, and many nodes

## Problem
Every tap has a link to every node, so 200 nodes and 1,000 taps have 200,000. The aim was to halve what one costs at light load, with
failures detected as soon as before, and to remove what grows with the square of the nodes.

All runs had real processes on loopback, one worker a node and about 2,000 packets/s in all. They shared 13 cores of a Zen 5 virtual machine with
compilers, at load averages of 50 to 190. Processor time is over 8 s. It varies by a half with the machine's load, so builds that are compared
ran side by side. 80ce08a3 was built with LTO, and the others without.

## A link
The profile was flat. Waking and switching threads took a sixth, and no function of ours took 1%. So the gain had to come from fewer messages and wake-ups.

With 21 nodes and 70 taps, each change was taken out of 4dad837e by itself, in one run each:

| change | cores without it | with all |
|---|--:|--:|
| `Clocks` goes with the acks, and else every 700 ms, unless there is news | 1.85 | 1.46 |
| Agents wake on a grid of the wall clock, so a node gets many heartbeats at once | 1.56 | 1.41 |
| An agent's sender sleeps through `Clocks` and its supervisor through acks; small messages share a write; the main thread wakes twice a second, not 50 times | 1.49 | 1.41 |
| The node's logic is a task of the runtime, and not a thread beside it | 1.52 | 1.46 |

The last two are near the noise. The grid will gain less where taps are at different distances.

| 21 nodes | 80ce08a3 | 4dad837e |
|---|--:|--:|
| cores with 7 taps | 0.58 | 0.48 |
| cores with 70 taps | 1.60 | 1.04 |
| **each further pair, with its share of the agent** | **0.77 ms a second** | **0.42** |
| packets a second with 70 taps | 31,500 | 19,200 |

That is 45% less, and not quite half. Two thirds of the remaining writes are heartbeats, which keep their pace because a tap counts as silent after 750 ms.

Rarer `Clocks` were not built. A tap charges itself for a narrow link by the messages that it hears, and takes a break of over 750 ms for the node's fault.
For the same reason a node goes back to four a second once any tap asks for a turn. So this change saves nothing at full load.

## A node under load
In `crosstap bench` the network threads and the logic took 14.7 ns a packet both before and after, in one run each at different loads.
Clearing fresh pages is 1.4 ns of that, waking and switching 1.5, copies 1.0 and ciphers 0.6. Nothing else reaches 0.3.
Disk writes take 1.3 to 1.6 ns, of which a kept buffer could save 0.4. It was not built, since it would hold 8 MB of the budget.

## Many nodes
- The sink check left a link from every node to every other. Links for copies now close when idle. With 21 nodes and 7 taps there are 1,627 sockets,
  against 3,243 at 80ce08a3. With 200 nodes and 20 taps there were 21,362, of which 8,000 are the taps', and a node without a vote had 75 files open.
- Each of the leader's calls polled every idle link and walked every node's seat. Neither does now. The gain was not measured by itself.
- The nodes take turns at roll-ups, a minute each, and the leader makes up for what is left after three minutes. To have all nodes search the sink
  would multiply its listings by their number, so at most four do. One node still reads a whole minute, and that was not tried under load.
- The controller still plans at every tick. It was not among the 24 busiest functions of a leader of 120 nodes.

The leader was killed in each of these runs. All had the changes to links.

| nodes, taps | load average | cores: all; leader | shards moved | all committed past the kill |
|---|--:|---|--:|--:|
| 63, 7 | 53 | 1.7; 0.13 | 1.9 s | 2.3 s |
| 63, 7, with the patch below | 53 | 1.8; 0.13 | 1.8 s | 2.2 s |
| 63, 140 | 125 | 4.1; 0.12 | 2.9 s | 4.1 s |
| 63, 140 | 113 | 4.9; 0.22 | 2.4 s | 3.2 s |
| 120, 20, under `perf` | 86 | 4.6; 0.25 | 4.3 s | not within 36 s |
| 120, 20, with the patch | 50 | 3.0; 0.17 | 1.9 s | 2.3 s |
| 200, 20, with the patch | 83 | | no stable leader before the kill | |
| 200, 20 | 190 | 5.2; 0.25 | 10.7 s | not within 40 s |
| 200, 20, which took 40 s to form | 161 | 4.8; 0.24 | 2.4 s | 3.9 s |

The runs that failed were short of processor, and their leaders changed every few seconds. The busiest process of the one that was profiled spent its time on TLS handshakes.
The likely loop is that a call which takes over 400 ms is tried on a new link too, so a slow leader shakes hands with every node, and stays slow.
A start of all nodes at once also costs a handshake or more for each pair.

[A patch](experiments/learner-pace.patch) gives nodes without a vote longer before that, and paces their entries. The pace saved the leader nothing with 63 nodes,
and the runs above differ too much in load to show that the patience helps. It was left out; see [below](#a-leader-that-is-short-of-processor).

`crosstap-sim large 200 1000` passes with these changes. Shards were without an owner for 1.65 s, and the worst record took 19.5 s. In the dev profile
it takes 13 minutes of processor and 2.2 GB, so CI does not run it.

## On a quiet machine

At 44bf654f, once each: with 63 nodes and 140 taps, all shards had committed past the leader's death after 2.0 s, and the cluster took 5.2 cores. With 200 nodes and 20 taps it was 2.1 s and 6.2 cores.

## A link, again

In an agent's profile, 3.4% went to finding the oldest unsent step for each heartbeat, and the supervisor made a fifth of the wake-ups. Now the sender remembers that it has
caught up, and the supervisor looks every 250 ms, not 100. So an agent notices a request to stop up to 150 ms later. No message or timeout changed. The two were not measured apart.

The builds ran alternately on 12 cores, with priority over other work, and each with 7 and 70 taps at once. Only 80ce08a3 had LTO.

| 21 nodes | ms a second for each further pair | less than 80ce08a3 |
|---|--:|--:|
| 80ce08a3 | 0.82; 0.92; 0.85 | |
| before these two changes | 0.41; 0.39; 0.39 | 49%; 58%; 54% |
| **with them** | **0.38; 0.34; 0.35** | **54%; 63%; 59%** |

Three earlier rounds ran all six clusters at once beside fault tests, at load averages over 300. Some clusters were still starting, and the ratios ranged from 0.12 to 1.6, so they say nothing.

## A leader that is short of processor

To get the failure at will, the seven voters were moved to one core with some busy loops as the leader was killed. That leaves a leader about 0.12 cores.
Each run was watched for 25 s. There were two causes.

- **Voters waited in line with all other nodes.** Each step of a heartbeat queued behind hundreds of calls and handshakes, so the lease ran out.
  Calls to nodes without a vote (*calls*) and incoming handshakes (*handshakes*) now have 32 places each in the runtime's queue (`net/src/background.rs`).
- **Each node repeated its proposal twice a second,** while the earlier ones still held their links. So each repeat cost the leader a handshake. It is now dropped while an equal one is under way (*repeats*).

| 120 nodes, 10 loops | Times that a leader took office | New connections | Commits behind at the end, s |
|---|--:|--:|--:|
| before | 7; 6; 8 | 13,113; 11,857; 12,117 | 29; 29; 28 |
| **all three changes** | 1; 1; 1 | 755; 620; 692 | 2.4; 2.3; 1.9 |

The parts were tried with 160 nodes and 7 loops. Other work shared the cores, so these are rough. *Patience* is [a patch](experiments/pool-patience.patch) that waits longer on an old link after a slow answer.

| | Took office | New connections | Behind, s |
|---|--:|--:|--:|
| before | 8; 5 | 15,741; 12,340 | 29; 30 |
| all three | 1; 1 | 524; 2,847 | 1.6; 18 |
| all three, and patience | 1; 1 | 702; 1,094 | 1.4; 1.2 |
| the same, with 1 place | 1 | 1,112 | 12 |
| the same, with 8 places, and 160 or 320 ms between calls to a node | 1; 1 | 2,565; 1,219 | 33; 1.6 |
| repeats and patience | 7 | 4,313 | 28 |
| repeats and handshakes | 6 | 2,605 | 20 |
| calls, handshakes and patience | 2 | 17,544 | 28 |

Patience and pacing added nothing, and were left out. No usable run lacked only *handshakes*, so its own gain is unknown.

**What is left.**
- With 160 nodes and 14 loops, a leader with one place stayed, but commits stood still and it proposed to fence sound nodes. With all nodes on under two thirds of the cores that they need, leaders still changed.
- A start of all nodes costs a handshake for each pair, in the sink check. On saturated cores, 160 nodes made 60,000 to 80,000 connections and had not all committed after a minute,
  with or without these changes. A dozen runs in which the leader was killed before that point ended with up to seven leaders, and are not in the tables.

## Five minutes on 32 quiet cores

**Question.** Does the leader of 200 nodes flap by its own work, or only where the nodes lack cores? That takes a machine that runs nothing else.

At 98d9448f, once each, as processes on a virtual machine of 32 cores with 20,000 packets a second:

| Nodes, taps | Watched for | Changes of leader | Cores: nodes; leader; stolen | All committed past the leader's death |
|---|--:|--:|--:|--:|
| 200, 20 | 300 s | 0 | 6.9; 0.49; 2.9 | 2.4 s |
| 7, 1,000 | 40 s | 0 | 2.3; 0.32; 0.1 | 2.5 s |

So it flaps only for want of cores, and nothing was changed for it. The leader's work still grows with the nodes: it has 16 times a member's.

## A thousand taps

Handshakes between each tap and 100 or 999 others, 600,000 a minute for three minutes, on four busy cores at 87fc4949:

| | 100,000 pairs | All pairs |
|---|--:|--:|
| `report asymmetry` | 0.44 s; it was 128 s | 4.9 s, 2.2 GB |
| The console's map: all pairs; the 20,000 most asymmetric | 8.8 MB; 1.8 MB | 72 MB; 1.7 MB in 1.5 s |
| `report taps` | 2.6 s | 6.1 s |
| The largest summary | 16 MB | 65 MB |

The report asked for each row whether any row had a sampled share. The map now says of a blank cell how many it has at most. Summaries keep every pair, so they are exact, and not bounded.

`report taps` spent its time on the clocks' shortest paths, which take the cube of the taps. Every voter did the same each 2 s on its logic thread, which a thousand connected taps would have stopped for seconds.
That now runs on another thread, for at most a quarter of the time. Closing the bounds only through the taps near a suspect one was considered: it would be quicker, but could blame the sound side of a site.
