# Full load on separate machines

**Full load has [held once on 21 nodes](#full-load-on-21-nodes), and failed twice with the leader as the victim.** With folding they had carried 75% of it, and before that 60%,
when full load took 78 nodes. The limit is still what one virtual machine can receive. The sections are in the order of the runs.

## Machines and method

Virtual machines with AMD EPYC cores and 4 GiB a core, on shared hosts, joined by tunnels that run on the machines' own
cores. Seven sites lie on a line, 10 ms from the next and 6 ms more for each further one, so round trips are 10 to 40 ms.
Each of the 140 taps is a live agent, and the sink is SeaweedFS on 5 to 12 machines in the first site.

    crosstap tap --name NAME --live --generate syn-burst,packets=288,scale=0.6,burst-at=25s,duration=320s,start=START
    crosstap verify PART --sample 1000 --extract SAMPLE     # on each tap machine, for its part of the sink's files
    crosstap verify SAMPLE --sample 1000 --profile PROFILE

`scale` shrinks the packets, the connections and the burst alike. One tap has `--lag 3s`, and one node that does not vote
gets SIGKILL 30 to 35 s into the burst. Delays and late records are the cluster's own figures from `status`, which run
against the late tap's watermark. Each run was made once, and speeds vary by machine and by the minute.

## Results

| | full load | 60% |
|---|---|---|
| nodes | 78: 36 of 8 cores and 42 of 4, with 3 workers each | 21 of 8 cores |
| code | 947019f less a few commits | 947019f |
| length | 325 s | 320 s |
| packets/s | 874 M | 523 M |
| established; half-open, and in the burst | 45 M; 54 M and 144 M | 27 M; 32 M and 86 M |
| read = counted = ledger = sum of all records' sightings | 283,951,635,450 | 167,398,734,593 |
| records; partial or evicted | 1,322,107,364; none | 784,236,643; none |
| sampled connections, all exact | 1,319,767 | 785,016 |
| worst delay before the burst | 24.6 s | 22.7 s |
| in the burst | 28.7 s | 22.7 s |
| with the node killed | **33.1 s, 42,015 late** | 26.7 s, none late |
| wire bytes per packet | 9.75 | 9.76 |
| CPU per packet: nodes, agents | 118 ns, 110 ns | 85 ns, 78 ns |
| packets per CPU-second, both together | 4.4 M | 6.1 M |
| cores that the node processes used | 103 | 44 |
| commits, one copy; in the burst | 2.25 GB/s; 2.5 GB/s | 1.35 GB/s; 1.5 GB/s |
| a node receives; writes | 138 MB/s; 58 MB/s | 320 MB/s; 135 MB/s |
| tables in the burst; peak resident of a node | 24.6 GB; about 0.9 GB, and 1.7 GB on one | 14.8 GB; 1.7 GB |
| Parquet bytes per record | 55 | 55 |

CPU is the processes' own. The tunnels' process took another 40 and 20 ns a packet on the nodes' machines, and the kernel
more. The full-load run was on busier hosts, where up to three of a machine's eight cores were stolen. In each run, at least
one upload to the sink timed out after 10 s and was repeated.

At 85 ns a packet, full load would need 74 of 160 cores. That is arithmetic, and was not run. What 21 nodes would need
is a network that brings each of them about 550 MB/s, with a third more in hand for a failover.

## What one machine can receive

Plain TCP from the tap machines to the node machines, with no crosstap running. Six of the eight cores were idle.

| machines in the test network | MB/s into one |
|---|---|
| 17 (an earlier measurement) | 800 |
| 54 | 500 (440 to 565) |
| 75 | 420 (360 to 570) |
| 110 | 260 (180 to 400) |
| 152 (under crosstap; not measured alone) | 160 to 200 |

It falls with the number of machines, busy or not. A socket look-up under the tunnel stands out in the profiles, and may
be the cause. I first took it for a fixed limit and added machines, which made every one of them slower.

With a node killed, the cluster was on time at two thirds of a machine's limit, and not at 72%. A failover needs the rest: taps resend several seconds, and lost
copies are made again. The slowest machine decides, because every commit has a copy on most nodes.

## From 3 nodes to 21

`full,packets=288` for 70 s with no fault, among 54 machines. The three nodes were in three sites.

| nodes | packets/s | per node | node CPU per packet | worst delay | result |
|---|---|---|---|---|---|
| 3 | 75 M | 25 M | 94 ns | 26.3 s | Held, and the sample was exact. |
| 3 | 87.5 M | 29 M | 93 ns | 25.5 s | Held, and the sample was exact. One node was fenced as the feeds ended. |
| 3 | 100 M | 33 M | | | Fell behind at once. |
| 21 | 612 M | 29 M | 86 ns | 25.5 s | Held, with the books exact. Its records were not read back. |

21 nodes carried seven times the highest rate that 3 held, and 87% of seven times the rate at which 3 failed. Nothing
higher was tried on 21. Both sizes meet the same limit, at about 360 MB/s into a node, and near it the worst delay is over
the 24 s that was the aim. Three nodes are worse off in one way: a commit's copies travel in two streams beside 140, and took
1.1 s (median) where those of 21 nodes took 0.3 s.

## Every other attempt

| nodes | machines | load | result |
|---|---|---|---|
| 3 | 75 | 96, 125 and 158 M packets/s | Collapsed, with no failure injected and half of the cores idle. |
| 3 | 75 | 66 M packets/s | Held, with direct writes and an allocator that keeps its pages. |
| 21 | 75 | 50%, with the faults | The nodes held. The sink had all its volumes on one machine, by my mistake, and 7 M records were late. |
| 21 | 75 | 66%, with the faults | A tap machine lost half of its cores to a neighbour. The kill led to 25 more fencings in 25 s. |
| 42 | 110 | full | The generators made only 77% of real time, and taps were given up on. |
| 21 | 110 | 55% | Fell behind at once. One node was fenced. |
| 3 | 110, 152 | 79, 60 and 53 M packets/s | Fell behind at once. In each run one node was fenced. |
| 21 | 152 | 36%, with the faults | Two slow machines trailed. 100,769 records were late when it was stopped, and none partial. |
| 21 | 54 | 66%, with the faults | Recovered with no further fencing: 30.4 s, 2,392 late. Stopped after 100 s. |

## What was changed

**Overload was a collapse, not a lag.** A node that is behind pulled its whole credit over 140 streams, and the few streams
of second copies got their fair share: almost nothing. Stores took up to 8 s, so they were tried on other disks too, and
the node was fenced as stalled. Its heirs then fetched its state and had everything sent again, over links that were
already full. Taps were blamed as well, since a full link looks the same from both ends. [Commit and
failover](commit-and-failover.md) has the remedies (ccb8bb3, 2fb15c5). Sockets also keep only 256 KiB unsent now, so that
a heartbeat does not wait behind megabytes of slices; that change was not measured alone. No cascade was seen afterwards.

**The page cache was a cost and no help.** A node writes 100 to 400 MB/s that is deleted unread 22 s later. One GiB took
3.0 s to write and sync through the cache, and 0.35 s with `O_DIRECT`, so bundles are written directly (5d875c3). With
about the same bytes per node, the slowest tenth of local stores went from over 409 ms to over 39 ms.

**Fresh memory is dear here.** The first touch of 2 GiB took 3.9 s, 0.09 s straight after freeing it, and 1.9 s when it had
been free for 4 s. That is the allocator's delay too, so it now keeps pages [while the budget has
room](bursts-and-hot-spots.md).

**A live generator and its agent took turns.** The generator works in spurts of 17 ms of capture time, and the queue between
them held 2 ms. Together they used 1.3 cores and made 4.8 M packets/s. The queue now holds 100 ms, and the generator has
two threads. The frames are the same.

**`records` failed on S3 when its reader paused.** It reads files ahead, but the requests only ran while the output did, so
a pause of 10 s timed them out. It said so, and exited. They now run by themselves.

## With folding, and batches of 2 s

The code was 8ef359f with the changes of be7f17e and 56f6994, and [`scripts/load`](../scripts/load/README.md) ran and judged it. There were 59 machines: 21 nodes
with `--memory 8GiB`, 34 for the 140 taps, and four of 4 cores for the sink. Sites and profile were as above, with one tap 3 s late. A node was cut off and lost power at once,
34 to 50 s into the burst, and started again 30 s later. Delays run from the late tap's history to the listing that first showed a file. `status` agreed within 0.4 s. Each run was made once.

| | 65% | 70% | 75% |
|---|--:|--:|--:|
| victim | the leader | no voter | no voter |
| length, s | 310 | 310 | 320 |
| packets/s | 567 M | 611 M | 655 M |
| established; half-open in the burst | 29 M; 93 M | 31 M; 101 M | 34 M; 108 M |
| read = counted = ledger = sum of sightings | 175,767,240,244 | 189,427,602,937 | 209,544,271,090 |
| records | 830,035,704 | 893,895,213 | 980,298,024 |
| partial, all as `ambiguous` | 46 | 68 | 79 |
| sampled connections, all exact | 830,097 | 893,270 | 979,012 |
| worst delay before the power loss, s | 23.6 | 23.2 | 24.9 |
| **worst delay while the feeds ran, s; none late** | **24.5** | **27.9** | **28.9** |
| at the feeds' end: worst delay, s; late records | 32.6; 461,987 | 33.9; 2,574,677 | 33.5; 3,175,104 |
| healthy nodes fenced | 0 | 1 | 0 |
| a node receives, MB/s | 162 | 176 | 186 |
| the nodes' processes: cores; ns a packet | 46; 80 | 50; 82 | 51; 77 |
| tables in the burst; a node's peak resident size, GB | 19.2; 2.4 | 20.6; 2.7 | 22.3; 2.7 |

A packet took 4.2 B on the wire and 1.8 B in commits. The victim had most of its shards back 30 s after it started. While it waited for their deltas at 75%, it
received no more than a working node does.

**`judge.py` fails all three,** for the records at the end. The end of the feeds closes every open connection at once, some 60 M records, and the four sink machines took
10 s or more for them. I added its line on the time before that after the first of these runs. A larger sink was not tried.

The node that was fenced at 70% went down 12 s after the victim, just after the cool-down. I had cut the leader's log short to fetch it, so the reason is lost.
A restarted victim is often fenced once more, for 1 s and with no shards, because its boot reaches the leader before its first report.

### Every other attempt

Delays here are from `status`, and the sink was not read back.

| nodes | machines | load | result |
|---|---|---|---|
| 7 | 23 | 33%, with the faults | At 4ae8725 with folding. Trailed in the burst, before the power loss, and then stayed 30 s behind: 125 M late. [Two rules](recovery-traffic.md#priority-for-second-copies) were changed. |
| 7 | 23 | 30%, with the faults | 22.3 s until the power loss. The other six then had full load's share for 20 nodes, took in 285 MB/s, and slowly fell behind: 33.0 s and 1 M late when stopped. |
| 21 | 59 | **full**, with the faults | Late from 57 s, before the power loss, and stopped at 92 s with 39.8 s and 37 M late. The slowest tap had fallen 20 s behind, with six tap machines over 90% busy. Commits trailed it by another 10 s. Two healthy nodes were fenced for missing a tap. |
| 21 | 59 | 50%, no burst, a site cut of 20 s | By my mistake the taps began 42 s late, which made all records partial. Stopped 9 s after the cut, with 33.3 s, 5 M late and none refused. |
| 21 | 59 | 25%, no burst, a site cut of 20 s | No packet was refused or dropped, but **1,429,578 records were late,** by up to 2.7 s, just after the cut. Caught up 12 s after it, and even again, at 48 to 49 shards, after 23 s. |

Plain TCP brought a node 401 to 671 MB/s among 23 machines, and 260 to 485 among 59, with a median of 380. Full load with a node down needs 285 MB/s in the burst,
while the node sends over a third as much. At 75% the slowest machine was at over four fifths of its limit, and the nodes' processors were over half idle.
A tap at full rate takes 1.6 cores with its generator, so full load also needs over 40 tap machines, and each one slows the network.

In the simulator at 56f6994, 200 nodes and 1,000 taps at light load left shards without an owner for 1.8 s when the leader died. The worst record took 19.6 s.

## With stripes, and a sink beside the taps

**The flush at the feeds' end had two limits.** Its one record file of 200 MB took 1.5 to 5.7 s to reach its second disk in one stream, and 5 to 7 s more to reach the four sink machines.
Copies now go [in stripes](recovery-traffic.md#real-tcp-on-a-narrow-link). The sink needs no further machines, which would slow the network: each node has a gateway and a disk on a tap machine of its own site, whose link in is idle.
That is kinder than one distant store. It also lets each such machine read its own files back.

These runs had seven nodes, one a site, and 42 taps on 17 to 19 machines in all, now Zen 5. At `scale=0.3` each tap has its full rate, and six nodes have the share that 20 have at full load. Load is given as that share.

| load | fault | code | result |
|---|---|---|---|
| full | burst, power loss; 110 s | b1cf73e, less others' work of that hour | Exact, and no healthy node fenced. The nodes took 2.5 cores and 220 MB/s, and the worst delay was 25.7 s in the 15 s after the loss. But I had given two tap machines more than they could generate. They fell 10 s behind the late tap, from which delays are measured: 31.9 s and 9.6 M late, and 41.3 s at the end. |
| full | the same, with `--memory 660MiB` | the same | By my mistake this was a quarter of all tables, and not of the burst's part, so open connections were evicted too. Commits of 9 MB, one at a time, carried a quarter of the load. Stopped with 42 M late and 1.3 G packets dropped at the taps. Nodes reached 0.91 GB, since one batch's slices alone are half that budget. |
| 50% | a site cut of 20 s | with the [catching up](catching-up.md) of 0759abb | 36.7 s and 856,573 late, by `status`. A sixth of those were one file, which the sink did not take until late in the cut; its first upload had gone to a gateway in the cut site. The rest were late while the nodes caught up, at 1.4 times real time. |
| 25% | the same | the same | **None late,** 27.7 s by `status`. Caught up, with even shares, 12 s after the cut. |
| full | burst, power loss; 110 s | 0737fad | **Passed `judge.py`:** 22.9 s while the feeds ran, and 24.4 s at their end. Ten tap machines, where the first run had eight. |
| 37.5% | a site cut of 20 s, with the sink outside it | 0737fad | **Passed,** with 28.1 s by the listings. 10.1 M of 38.9 M records were `tap_behind`. The cut took 8 of the 42 taps. |

### A quarter of the memory
The tables got what they need without the burst, and a quarter of what it adds: 1.2 GB on each of six nodes. A node was killed 32 s into the burst. **With the product's own shares it does not hold.**

| budget | shares | worst delay | late | peak resident |
|---|---|--:|--:|--:|
| 1920MiB | as they are, at 0737fad | 35.3 s | 3.5 M | 1.93 of 2.01 GB |
| 2350MiB | slices an eighth and not a sixteenth; five commits of a fourteenth and not six of a twentieth | 27.7 s | none; exact, with 115 M of 193 M evicted | 2.24 of 2.46 GB |
| 1920MiB | as they are, at d373383, but [the awaited step does not count against credit](experiments/credit-beyond-the-step.patch) | 38.0 s | 2.3 M | 2.03 of 2.01 GB |

The first and last were stopped before the sink was read back, and their figures are from `status`. Eviction is not what is slow. A commit may have a twentieth of the budget by an estimate, which
came to 40 to 65 MB, so a batch takes three or four, one after another, of 0.3 to 0.7 s each. Only then does the next batch begin to arrive. I took that last wait for the main cause, and the third run shows
that it is not. The second run's shares were not adopted: by arithmetic, the present ones hold the whole burst in that budget. The remedy would be a second commit in flight.

## Full load on 21 nodes

There were 58 machines: 21 nodes with `--memory 8GiB`, 35 for the taps, and two small ones, of which one watched. After 5 s of plain TCP among all, the three quickest of each site's eight became the nodes.
Runs 1 and 2 were on the same machines. In run 3, the four slowest tap machines had three taps, and the four quickest five.

| | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| code | 0737fad | 02c2de7 | cf932af, with 12 stripes for 4 |
| plain TCP into a node, MB/s: least, median, most | 377, 485, 605 | the same | 349, 382, 455 |
| victim, and second of the run | no voter, 60 | the leader, 64 | the leader, 63 |
| length, s | 300 | stopped at 126 | stopped at 121 |
| packets/s | 873 M | | |
| read = counted = ledger = sum of sightings | 261,841,237,324 | | |
| records; partial, all as `ambiguous` | 1,246,922,585; 106 | | |
| sampled connections, all exact | 1,247,817 | | |
| worst delay before the power loss, s | 25.1 | 26.4 | 31.1 |
| **worst delay, s** | **26.9; 29.3 at the feeds' end** | **36.7** | **45.4** |
| late records | none | 6,168,680 | 177,240,490 |
| healthy nodes fenced | 0 | 0 | 1, for missing a tap |
| a node receives in the burst, MB/s (median): before; after the loss | 230; 240 | 226; 235 | 183; 226 |
| a copy of over 25 MB after the loss, s: median; most | 1.0; 3.7 | 1.1; 4.1 | 2.2; 6.5 |
| a node's cores (median); peak resident, GB | 2.3; 3.65 | 2.3; 3.35 | 2.5; 3.63 |

In run 1 a packet took 3.61 B on the wire, 1.66 B in commits, and 55.5 ns at the nodes. Runs 2 and 3 were not read back, and their delays are from `status`.

**Run 1 missed the aim of 27 s at the feeds' end.** A node's last file has 260 MB, and in the three logs that I read took 0.6 s to seal, 3 s to copy and 2 to 3 s to upload.
Its watcher began 130 s late, because the script asked the sink for volumes over and over. Until then, file times are those of the filer's own log. Where both exist, a listing came 0.13 s after the filer's time, and at most 0.35 s.

**Run 2.** The election stopped all commits for 2 s, so every node had a backlog at once, and at their peaks the links were already near their limit. Commits then trailed the taps by up to 14 s, and the last record
was late 40 s after the loss. One tap also trailed by up to 6 s more than the late one should; the slowest tap machine was 90% busy. In the log of a node that fell behind, most commits waited 2.6 s or more for their record file's
copy, and about 1.5 s for their deltas. So I raised the stripes to 12 for run 3.

**Run 3 says nothing for that change, which was not kept.** Its machines were a fifth slower, and records were late before the power loss. The nodes received less than the traffic needs, with several tap machines near their limit too.
More segments were sent again, 405 a second and node after the loss against 257, which may be the stripes' doing. Links were silent for up to 4.5 s, and that got a node fenced despite the [longer wait](recovery-traffic.md#real-tcp-on-a-narrow-link).

14 nodes would each need 370 MB/s, more than the slower of these machines can receive, and were not run. The highest load that held is 44 M packets/s a node, among 20 nodes and among 6.
In the simulator at f2f57dc, 200 nodes and 1,000 taps at light load left shards without an owner for 1.8 s when the leader died, and the worst record took 19.6 s.

## Still open

- **Full load with the leader as the victim,** and three runs that hold. It needs a quicker network or fewer bytes: a node should be able to receive well over twice its share.
- A quarter of the memory, and a site cut above 37.5%.
- The flush at the feeds' end is one file a node. Several would be sealed, copied and uploaded side by side.
- A link that is silent for over 4 s under overload still gets its node fenced.
- A node often sheds an eighth of its shards while the tables first fill, and takes a minute or more to get them all back.
