# 21 nodes on one machine

## Method
`scripts/load/local.py` ran 21 nodes in 7 sites with 140 taps, one of them 3 s late. Builds and other tests shared the machine's 32 cores, at load averages of 30 to 140.
One machine has no distance between sites, and one sink gateway.

    --nodes 21 --taps 140 --workers 2 --sample 1000 --profile syn-burst,packets=288,...
    burst:  scale=0.02,burst=100M --memory 184MiB --seconds 120 --kill-leader-at 60
    cut 20: scale=0.01,burst=0 --memory 512MiB --seconds 140 --cut-site-at 55 --back-after 20 --link-room 2
    cut 60: the same, with --seconds 170 --back-after 60

## Where the time went
- A node analysed a backlog of twelve steps in a few seconds. Their commits filled every link, and the due records' uploads fell from ten files a second to one or two. Raft lost so many packets that the leader stepped down.
- While a node lived on its stock of slices, it fetched no new ones. That second backlog filled the links again 8 s later.
- All nodes gave turns to all taps of the returning site: 360 streams on one link. Three sound nodes were fenced for missing a tap.

## Choice
1. While it waits or catches up, a node analyses at most two commit intervals beyond what has reached the sink. It may always go a quarter faster than the traffic.
2. A tap that is up to date keeps getting turns.
3. Meanwhile three taps of a site send to a node at once, or more if their links or round trips need that.

In [the simulator's cut](turns.md), rule 1 alone took the worst delays of seeds 0 and 4 from 31.8 and 31.5 s to 28.6 and 28.9 s, with 30% more partial records. None of this has run on separate machines.

## Every run
In all of them the counters balanced, and the sample was true. "All stock" is rule 2 for every tap, also one with a backlog, which starved the awaited tap in a unit test.

| Build | Fault | Worst delay, s | Late by the sink | By `status` | |
|---|---|--:|--:|--:|---|
| dc47410d | burst at scale 0.01 | 20.0 | 0 | 0 | Nothing was evicted, so the load was doubled |
| dc47410d | burst | 43.3 | 1,343,295 | 213,729 | 108 M of 128 M records evicted |
| dc47410d | cut 20 | 34.9 | 73,663 | 70,256 | |
| dc47410d | cut 60 | 42.7 | 245,903 | 89,676 | [`status` counted too few](bugs/late-count-after-a-long-cut.md) |
| Rule 1 | cut 20 | 38.0 | 99,842 | 99,507 | The second backlog; two sound nodes fenced |
| Rule 1, all stock | cut 20 | 45.4 | 561,673 | 525,064 | Three sound nodes fenced |
| Rule 1, all stock | cut 60 | 29.5 | 0 | 0 | |
| Rules 1 and 3, all stock | cut 20 | 29.3 | 0 | 0 | |
| Rules 1 and 3, all stock | cut 60 | 35.8 | 79,319 | 79,344 | The leader stepped down twice |
| All three rules | cut 20 | 35.9 | 58,594 | 36,057 | These four ran two at a time, at load averages over 100 |
| All three rules | cut 20 | 29.5 | 0 | 0 | |
| All three rules | cut 60 | 33.8 | 18,836 | 14,916 | |
| All three rules | cut 60 | 32.9 | 50,194 | 46,790 | |
| 89f1c2a4 | cut 20 | 65.8 | 1,110,145 | 922,804 | On 8 cores, which builds shared. It fell further behind until the feeds ended |
| 89f1c2a4 | cut 20 | 30.4 | 181 | 182 | On 8 cores of a nearly idle machine. It had caught up 45 s after the cut ended |

## On eight cores
At scale 0.01 the nodes, the taps and the sink take 7 of 8 cores before any fault, so nothing can catch up there. These runs have a quarter of that traffic, which was fixed before the first of them, and the same memory.
Builds and other tests shared the cores, at the load averages shown. Links that are twice their usual rate then have 7 MB/s, so Raft and the heartbeats, which do not shrink with the traffic, are a larger part than before.

| Build | Fault | Load average at the end; cores stolen | Worst delay, s | Late by the listings | By `status` | |
|---|---|--:|--:|--:|--:|---|
| 024b28e3 | cut 20, at scale 0.01 | about 100; 0.0 | 85.0 | up to 3,664,925 | not noted | Out of processor time. The taps took 3.6 s to connect, and 33,902 packets were refused |
| 024b28e3 | cut 20 | over 50; 1.8 | 54.0 | up to 184,456 | 176,384 | Leaders stepped down 8 times |
| 8a5895f6 | cut 20 | 117; 0.7 | 73.9 | 273,457 to 295,476 | 287,493 | The same, with [Raft's bytes logged](bugs/repeated-proposals-fill-the-leaders-link.md) |
| Each commit proposed once | cut 20 | 119; 0.0 | 32.3 | 1,210 to 6,262 | 2,561 | Late only just after the cut, [for its handshakes](bugs/handshakes-when-a-cut-heals.md) |
| Also one handshake a link, and due records sooner | cut 20 | 47; 0.0 | 29.2 | 0 | 0 | |
| 651222e0 | cut 20 | 40; 0.0 | 29.4 | 0 | 0 | |
| 651222e0 | cut 20 | 162; 0.0 | 29.95 | 0 | 0 | |
| 651222e0 | cut 20 | 263; 0.0 | 29.2 | 0 | 0 | |
| 651222e0 | cut 60 | 137; 0.0 | 34.7 | 11,700 to 30,425 | 24,809 | After the give-up, links and cores were nearly full, and the leader stepped down |
| 651222e0 | burst, at scale 0.005 | 161; 0.0 | 66.7 | 22.1 to 24.5 M | 23.5 M | Out of processor time before the leader died. No record was evicted, and two sound nodes were fenced |

A burst with 128MiB did not start, since such a node needs 183MiB. So eight cores cannot carry a burst that outgrows the least memory, and these runs say nothing of that case.
The builds after 024b28e3 were compiled at level 2, without link-time optimisation. Three runs without a late record were had only for the cut of 20 s, and only at this smaller load.

## What is left
- The runs of 89f1c2a4 were short of processor time: nodes and taps took 6.5 and 6.0 of the 8 cores, and the sink ran there too. At most 0.1 core was stolen.
  In the second, the backlog was committed at 1.4 to 1.7 times the traffic's pace, and records were late only 5 to 15 s after the cut ended.
- The four runs with "all three rules" had a least pace of 150%, and 89f1c2a4 has 125%. On 919b77ca the simulator took 30.1 s with the first and 30.2 s with the second.
- Links are still full for seconds, and a leader whose entries are then slow steps down, as in the cut of 60 s.
- In the burst, 27 cores were busy, and 871 files waited in the outbox before the leader died. It has not run on an idle machine. A listing of the sink took 2 to 4 s there, which may explain the two counts.
- A first trial had 7 nodes, 14 taps, 230 packets/s and links of 0.2 MB/s, twice their usual traffic. It never recovered from a cut of 20 s, and the leader changed again and again. That was not traced.
  Its late count fell from 5 to 2, probably because a file counts as overdue until a leader has heard of its upload.
