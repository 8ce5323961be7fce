# Full load with turns, commits in flight and placement by capacity

[Earlier builds](full-load.md) held full load once, and never with the leader as the victim.

## What one machine showed

44bf654f, on a virtual AMD EPYC of 32 cores that was also compiling. Seven nodes had two cores each. The leader was killed 30 s into the burst, and another node lost one core then.

    python3 scripts/load/local.py run --profile syn-burst,packets=288,scale=0.07,burst-at=25s,seed=7302 --seconds 100 \
        --nodes 7 --taps 42 --cores 2 --memory 4GiB --kill-leader-at 55 --slow-from 55 --sample 1000

It passed, at 61 M packets/s with a worst delay of 21.0 s. The host stole 2.5 s in all. A try before it had no priority over the compilers: its taps got 3 cores, fell 100 s behind, and it was stopped.

A packet took 79 ns at the nodes and 132 ns at the generating taps. So 32 cores can carry at most a sixth of full load, and loopback is neither narrow nor far.

## The questions for separate machines

1. When a node's link is most of the way full and 10 to 40 ms long, do copies still get through after a stall, and how many taps should send at once? [The simulator cannot tell](turns.md#what-the-limit-on-senders-gains-by-itself).
2. Does a node with half its processor make records late, at three quarters of a node's real load?
3. Do the nodes catch up in time after a site's cut, and after its loss?

Seven nodes in seven sites answer these, with seven machines for 42 taps and a small one that watches.

The same seven are needed once more, after a site's loss had made records late there: are copies slow for lack of processor or of link, and what does each remedy gain alone?

What seven cannot show is whether 140 taps, 21 nodes' commits through one leader, and a network of 57 machines bring a limit of their own. Three short runs look for that, before any of five minutes.
A generating tap takes up to 1.2 cores there, so 35 machines carry the taps.

Those runs found slow copies of record files, and too slow a catching up. Seven nodes suffice to show what more stripes and a stock of slices each gain on a real link.
They could not settle the stripes, since with seven nodes a pack of deltas is as large as a record file. So 21 nodes run once more, half of them with each number of stripes.

The last question is the promise itself: does 934cf2f0 hold full load on 21 nodes three times, and 70% through a site's cut and its loss?
It did not, and 65bbd4ad was then asked the same.

Its worst records were in shards that seem to have waited for their state, which loopback delivers at once. So the question is asked again of a build whose standbys copy in advance:
does it hold full load three times within 27 s, and then a site's cut and loss? That needs the 21 nodes. It also needs 56 tap machines, so that one which loses half its cores still keeps up.

Those runs showed single nodes throttling their taps for no good reason. Does the build that mends this hold? And are the few slow copies that set it off BBR's doing? A short run of the build before, with Cubic, answers the second.

It held until a machine with three taps lost half its cores. So the release is asked once more, with 70 tap machines of two taps each: three runs at full load, a site's cut, its loss, and nodes on half their cores.

Its taps fell behind again, and its site cut failed because [copies piled up at single nodes](stragglers.md#copies-piled-up-behind-slow-and-absent-nodes). That needs 21 nodes on real links to show.
With those copies dealt out evenly and [a generator that works ahead](generating-in-lanes.md): does full load hold three times, and 70% through a cut and a loss? If not, which load does hold three times?
The slow node is asked of seven nodes first. There three taps left half of a machine idle, so the 21 nodes get 56 tap machines.

Those runs showed [a node throttled for 20 s after a hiccup](stragglers.md#a-hiccup-passed-for-a-full-link). The mended build is asked the same on those machines, and whether it still gets through a site's cut, which does fill the links.

## Machines and method

Virtual AMD EPYC machines of 8 cores on shared hosts, in seven sites on a line, with round trips of 10 to 40 ms. Their tunnels take about one of the cores, and TCP was BBR.
Each set of machines was of one generation. The host took 0.2 to 0.4 cores from the median machine, and at times 2 to 4 from a few. That, more than anything, decides a single run.

[`scripts/load`](../scripts/load/README.md) ran `syn-burst,packets=288` with a new seed each time, one tap 3 s late, and `--memory 8GiB`. Faults came 30 to 40 s into the burst.
A leader was cut off and lost power, and started again 25 to 30 s later. The sink had no part in a site that was cut. Runs marked * were stopped without reading the sink back, so their figures are from `status`.
In the others the counters balanced exactly and the sample was true. No run fenced a healthy node or paused a shard.

"Lost" stands for a site whose taps are dead, so their watermarks stop and later deadlines begin when they are given up. The agents in fact ran on, cut off, to be asked afterwards what had been acknowledged.
For a site that is only cut off for that long, the same records would be later: 39.1 s in the last such run.

## Seven nodes

Load is a survivor's share of what each of 20 has at full load. 78% is what each of 18 has at 70%.

| machines | code | load | fault | worst delay, s | late records |
|---|---|--:|---|--:|--:|
| Zen 4 | 44bf654f | 75% | the leader; one node on four cores from the start | 23.5 | 0 |
| | | 75% | the leader; one node on four cores from then | 21.9 | 0 |
| | | 75% | cut | 31.1 | 17,658 |
| | | 75% | lost | 33.4 | 4.3 M |
| | | 75% | lost; only profiled | | |
| Zen 5 | A: shards stay while their node gains ground | 78% | cut* | 30.2 | 0.8 M |
| | A, and workers at a lower priority | | cut* | 30.0 | 0.8 M |
| | A, and 4 senders for 12 | | cut* | 32.9 | 3.9 M |
| | B: A, and foresight | | cut* | 28.4 | 0 |
| | B | | lost* | 29.8 | 0 |
| | B, and 24 senders | | cut* | 27.5 | 0 |
| | B, and a queue of 2 GB | | cut* | 28.7 | 0 |
| | B, and workers at a lower priority | | cut* | 27.8 | 0 |
| | B, with `--memory 1760MiB` | 90% | a power loss* | 33.1 | 0.3 M |
| Zen 4, much stolen | C: B, a stock of slices and 16 stripes | 78% | cut* | 28.2 | 0 |
| | C without the stock | | cut* | 38.8 | 10.9 M |
| | C without foresight, with 4 stripes | | cut* | 29.0 | 0 |
| | C | | lost* | 37.0 | 13.5 M |

The last four trailed by 7 to 13 s before their faults, so they compare badly. The run with little memory had room for a fifth of the half-open connections, which is too few even without the burst.

## 21 nodes

From the second set on, the nodes were the three machines of each site's eight that did most in 12 s of compressing. The Zen 3 set could not generate full load, so we began the next with one site, to see its processor.

| machines | code | load | fault | length | worst delay, s | late records |
|---|---|--:|---|--:|---|--:|
| Zen 5 | B | 100% | the leader* | 100 s | 27.6; 29.6 at the feeds' end | 0 |
| | | 70% | cut* | 106 s | 38.3 | 28 M |
| Zen 5 | 708957f8 | 100% | the leader* | 100 s | 27.0; 29.5 at the end | 0 |
| | | 70% | cut* | 109 s | 33.7 | 2.6 M |
| Zen 3, without AVX-512 | 934cf2f0 | 100% | the leader* | stopped at 92 s | 37.5 | 35 M |
| Zen 5 | **65bbd4ad** | 100% | the leader | 300 s | 28.7 in the first 250 s; then 44.5 | 145 M |
| | | 70% | cut | 125 s | **29.7** | **0** |
| | | 70% | lost | 125 s | **28.7** | **0** |
| | | 100% | the leader | 300 s | 27.7 in the first 250 s; then 30.4 | 158,404 |

**Neither run of five minutes passed.** Both kept the deadline through the leader's death, but not the 27 s that leave a margin. Then, after about 240 s, one tap machine lost 3 to 4 cores to its host, a different one each time.
Its generators fell up to 18 s and 12 s behind. The judge counts from the tap that is meant to be late, hence those late records. `status` counts from the slowest tap, as the promise does, and had none: 28.7 and 29.4 s at worst.
22.9 M and 0.3 M records were `tap_behind`. Each run counted 262 G packets once, in 1.25 G records.

A packet took 77 and 80 ns at the nodes, and 4.0 B on the wire. The median node used 3.3 cores and received 230 MB/s, and the largest was 5.1 GB resident.
On Zen 3 a packet took 118 ns, the workers were 70% busy before the fault, and the taps fell 13 s behind. The two runs at 70% did not cut off the leader's site.

## After the stragglers were mended

[Four more changes](stragglers.md) followed: 5ef4921d has the first two, and ec25b2de all four. The builds that ran were those commits before a rebase. cf5fbd9d was to be the release.
Each ran on a new set of Zen 5 machines: 11 a site for the first two, and 13 for the last. Between runs, the nodes' places went to the machines with the least stolen time.

| code | load | fault | length | worst delay, s | what else happened |
|---|--:|---|--:|---|---|
| 5ef4921d | 100% | the leader* | stopped at 130 s | 31.7 | two taps fell 12 s behind, and one node throttled its taps |
| | 100% | none* | stopped at 95 s | 29.1 | half of the nodes started late, and four taps fell behind |
| | 100% | the leader* | stopped at 150 s | 26.5 through the failover; then 35.7 | nodes throttled their taps |
| | 100% | none*, with Cubic | stopped at 62 s | 30.8 | three nodes lost 1.5 to 2.7 cores |
| ec25b2de | 100% | the leader | 300 s | **25.7** in the first 250 s; then 39.5 | a machine with three taps lost 4 cores. `status` had 28.5 s, and none late |
| | 70% | cut, with the leader | 125 s | 31.4 before the cut; 30.2 after | the programs started late, so the feeds had a gap, and the nodes were still behind at the cut |
| **cf5fbd9d** | 70% | cut | 125 s | **32.9**, and 3.0 M late | see below |
| | 100% | none* | stopped at 125 s | 31.0 | the sink started late, and a machine with two taps lost 4 cores. The leader stepped down while the nodes caught up |
| | 100% | none* | 300 s | 23.8 | we missed the moment for the fault |
| | 100% | none* | 300 s | 27.6 | the same |
| | 100% | the leader | 300 s | **37.8**, and 768 M late | some taps were about 10 s behind from before the fault. `status`, which counts from the slowest, had 30.0 s, and none late. No record was partial for the fault |

**The cut that 65bbd4ad had passed once failed here.** Records were on time for 15 s after its end. Then copies between a few nodes took 4 to 6 s, while some of those lost 1 to 3 cores and 140 shards moved back to the site.
Nearly all late files were two nodes'. The returning nodes now copy state in advance, which adds to the links' load just then. Whether that is the cause was not tested.

## With a generator that keeps up

cb38d84c deals spare copies out evenly, and its taps work ahead. No tap fell behind in these runs. The second build adds [one change](stragglers.md#a-hiccup-passed-for-a-full-link) and a few savings: it is d617a5f5 with the change of fe9062a8.
The release has later changes to pausing, look-ups, speed and the tracker's doubtful repeats, and has not run on separate machines with them.

Seven Zen 4 nodes came first, with 14 tap machines. Then one set of Zen 5 machines, 11 a site, took all other runs, in this order. The machine that led at the start was always a node.
The other places went to the machines that did most in 10 s of compressing, anew for the second build.

| code | nodes | load | fault | length | worst delay, s | late records | what else happened |
|---|--:|--:|---|--:|--:|--:|---|
| cb38d84c | 7 | 75% | the leader; one node on four cores from the start | 130 s | 21.6 | 0 | |
| | 7 | 75% | the leader; one node on four cores from then | 130 s | 22.4 | 0 | |
| | 21 | 100% | the leader | 300 s | **32.5** | 312,073 | late only at the start, when a new machine lost 3 to 4 cores; 28.7 s after the fault |
| | 21 | 100% | the leader | 300 s | **31.6** | 125,486 | a hiccup passed for a full link |
| | 21 | 70% | cut | 125 s | 29.3 | 0 | three nodes lost 3 cores or more at times |
| | 21 | 70% | lost | 125 s | 29.3 | 0 | |
| the second build | 21 | 100% | the leader | 300 s | 25.9 | 0 | a second node's machine vanished at 141 s, for good. It counts as hit |
| | 21 | 100% | the leader | 300 s | **27.9** | 0 | |
| | 21 | 80% | the leader | 300 s | 26.4 | 0 | |
| | 21 | 80% | the leader | 300 s | 24.9 | 0 | |
| | 21 | 80% | the leader | 300 s | 26.6 | 0 | |
| | 21 | 100% | the leader | 300 s | 25.8 | 0 | |
| | 21 | 70% | cut | 125 s | 29.3 | 0 | |

In every run the counters balanced, the sample was true, no healthy node was fenced and no shard paused. A leader's death made no record partial. Neither cut took the leader's site. No load between 80% and 100% was tried.

**What limited the run of 27.9 s.** It passed 27 s on three nodes. Two had lost 1 to 3.6 cores to their hosts for a few seconds. The third lost few, but was slower than most, and had been rated down only a little.
With the burst and 20 nodes, the median machine had 4 to 6 cores busy, tunnels included, and the busiest over 7. Commits stayed 9 to 13 s behind until the burst had ended, against 6 to 7 s outside it.
The runs at 80% were hardly better, so a stolen core at the moment of the failover weighs more than a fifth of the load. The machine with the sink's filer and the watcher was 75 to 95% busy throughout, which may add to every figure.

## What was changed before that

- **Foresight.** Catching up is bound by the processor, at 1.3 to 1.6 times real time, and a commit then takes 3 to 6 s to reach the sink. But a record was held until 25 s, although a busy node could not possibly close it by then.
  It now goes up to 4 s sooner. Without it three cuts of three were late, and with it none of four.
- **A stock of slices.** The wait for a tap is idle time, so the other taps' backlog is fetched then. For the first 10 s afterwards a node received 110 to 160 MB/s in place of 200 to 300, and had 6.3 cores in place of 5.9.
- **Void copies are cancelled.** Two nodes that came back sent 115 and 203 MB to one peer each, for 5 s. Not measured alone.
- **[Lone SYNs keep their short cut](cost-of-missing-taps.md)** while taps are missing.
- **Record files of 10 MB,** each to another peer. An upload's median fell from about 0.5 s to 0.26 s. A commit's copies still take 1 s, so the limit is probably what the sender's tunnel can take.
- **Capacity.** Making commits was left out of a node's load, so one that read 55% was nearly full. Busy workers are now held to a fifth above the median. On Zen 3 that rated over half of the nodes down,
  since every fifth batch costs double, so the load is now the median of five. That reacts about 4 s later. These three were not measured alone.

## What failed

- **16 stripes.** In one run, half of the nodes had them. A record file's copy took 0.98 s against 1.00 s. [The patch](experiments/sixteen-stripes.patch).
- **Four senders,** which the simulator had favoured. Copies were twice as quick, but the nodes got too few slices, and had not caught up when the run ended. 24 were no worse than 12.
- **A lower priority for workers** made no difference beyond the noise.
- **Keeping shards for as long as a node gains ground** (476dc1d9). It was meant for the 17,658 late records, which were in shards that moved. On 21 nodes it kept the slowest nodes from being relieved, and was taken out.

## Still open

- No build's first three runs at full load have all stayed within 27 s.
- A shard that moves while it is behind loses about 2 to 3 s more. Several of the worst delays seem to be such shards.
- Shards move back to a returning site while the others are still 15 s behind. Waiting longer was tried only together with other changes.
- A slow node is rated down about 10 s after it turns slow. One that analyses at a third of the pace took 30 s, since its windows grow with its batches.
- A site's cut or loss at full load, and a kill with a quarter of the burst's memory.
