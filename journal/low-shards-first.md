# Serving the low shards first

## Problem
Under 1.5 times the load that the nodes can take, half of all connections should get whole, punctual records. [Four of seven runs](sizing-a-pause.md#on-real-nodes) reached that.
All shards fell behind alike until the pause, by 40 to 60 s. The bare majority that went on had to work that off with the little room that it had. If it gained under a tenth on the clock,
a second cut went below half.

## Decision
Once all records are late and still get later, the leader *defers* all shards but a bare majority. [The protocol](../docs/protocol.md#pausing-shards) has the rules.
The nodes do as much work as before, and the taps hold as much. But the majority's backlog peaks at 20 to 25 s, and it has been catching up for a minute when the pause comes.

| other option | why not |
|---|---|
| Never cut below a majority that gains ground | Not built. At a speed of 1.03, a backlog of 40 s makes all records late for 18 minutes |
| Make a paused shard cost nothing | Not built. In a pause, one node's workers took 0.072 cores, its runtime and network 0.039, and its disk threads 0.014. Most of that is for running shards or for the node as a whole |
| Balance the running shards by capacity | They already are |
| Pause sooner | It refuses packets that the buffers may yet hold. Deferring loses none |
| Always serve the low shards first | Not built. It would change how every failover catches up |

- **A fault defers nothing.** Commits stand and then gain, and a backlog of 12 s or less never counts. A silent tap, a straggler or a full outbox ends a deferral at once.
- **A SYN burst does lose ground for 30 s** if the cluster is small. Its half-open connections tell it apart. Without that rule, `the_syn_burst_pauses_nothing` defers shards. A burst that is too weak for the rule, and still makes all records late, counts as overload.
- **A tap's watermark goes by the shards that are served first.** Otherwise it would trail their commits, and the tap would seem left behind. So a tap whose link narrows during a deferral is not blamed while it carries those shards.
- **A shard that is paused skips its backlog in one message,** so that the taps' buffers empty at once.

## The cost
Deferred records are about twice as late as they would have been, and a pause refuses those shards' packets from an earlier time on. Fewer of the others' packets are then waiting.
The committed time in `status` is that of the deferred shards, so it can stand still until the pause.

## On real nodes
**All seven runs of the new code reach half, at loads of 1.53 to 1.66.** On quiet cores the old code does so in four of five, so overbooked cores probably caused some of its earlier misses.
Beside the new code it settles three minutes later, and at a load of 1.62 it cuts again.

    overload.py CROSSTAP DIR 14 pps=2M,packets=60,data=50% 87MiB cores 1.58    # 1.7 in round 3, and for the load of 1.66
    overload.py CROSSTAP DIR 14 pps=2M,packets=60,data=50% 87MiB kbit_s 1.5

[The method](overload-on-real-nodes.md#method) is unchanged, with default settings. *Load* now comes from the packets that were committed before the pause. Times count from the overload's start.
*Good* is the share of the twin's 2 M records a minute that came whole and within 30 s, in the ninth and the tenth minute. *Old* is 22be0903, and *new* is 2c9450cf. The *draft* differs from it only in names and tests.
Runs of one round went side by side: three clusters' nodes shared three cores, and each generator had its own. No build ran on those cores, and steal time was 1% at most.

| limit | code | round | load | paused, after | last late record | half from minute | good | loss, against the twin | all back after the end |
|---|---|--:|--:|---|--:|--:|---|--:|--:|
| processor | **new** | 4 | 1.55 | 70, 120 s | 210 s | 4 | 51.4%, 51.4% | -0.7% | 100 s |
| | **new** | 4 | 1.66 | 70, 120 s | 330 s | 7 | 51.4%, 51.4% | +0.7% | 190 s |
| | **new** | 5 | 1.62 | 70, 120 s | 170 s | 4 | 51.3%, 51.4% | +0.1% | 100 s |
| | **new** | 6 | 1.62 | 70, 120 s | 530 s (2) | 5 | 51.3%, 51.4% | +0.2% | 180 s |
| | draft | 3 | 1.65 | 70, 120 s | 330 s | 7 | 51.3%, 51.3% | -0.2% | 170 s |
| | old | 1 | 1.44 | 70, 190 s | 420 s | 8 | 51.4%, 51.4% | +0.5% | 180 s |
| | old | 1 | 1.43 | 70, 200 s | 440 s | 8 | 51.4%, 51.4% | +0.4% | 230 s |
| | old | 3 | 1.62 | 70, 120 s; 87, 250 s | 370 s | never | **39.6%, 39.6%** | -0.5% | 210 s |
| | old | 5 | 1.57 | 70, 120 s | 350 s | 7 | 51.4%, 51.4% | +0.9% | 110 s |
| link | **new** | 4 | 1.55 | 70, 120 s | 120 s | 3 | 51.4%, 51.4% | +0.8% | 160 s |
| | **new** | 5 | 1.53 | 70, 120 s | 130 s | 3 | 51.4%, 51.4% | -0.2% | 180 s |
| | **new** | 6 | 1.54 | 70, 120 s | 120 s | 3 | 51.3%, 51.4% | +1.1% | 140 s |
| | draft | 2 | 1.61 | 70, 120 s | 630 s | 3 | 51.4%, **36.6%** (1) | -0.2% | 250 s |
| | old | 6 | 1.51 | 70, 120 s | 300 s | 6 | 51.4%, 51.4% | +0.2% | 240 s |

No run dropped a packet, and `asymmetric_pct` was within 0.07% of the twin's.

1. All three links carried nothing for about 18 s from the moment that the script widened them, and a node was fenced. No record had been late since the 120th second. The likely cause is a packet that stuck in the changed token bucket. The script now removes the bucket.
2. After the 230th second, 3,224 records were late, all as two failed returns were taken back. Each of those minutes still had over 51%.

Two more runs of the draft had too large a quota, since the script still went by the committed position. One was about a twentieth overloaded. It paused nothing, all its records were whole, and
51.4% were punctual from the second minute on. The others were up to 191 s late. The second run caught up by itself.

## In the simulator
- 600 new seeds passed, 100 from each family's 913,000th on. None deferred a shard, which would have failed it.
- 150 runs had one or two random faults under a load of 1.3 to 2. Of those, 149 deferred shards, and all kept every promise. Shards were paused in 39, and in about 55 without deferring.
- If the load rises from 1.5 to 1.68 after the pause, over half of the records of the 180th to 280th second are good. Without deferring, 10% are.
- [Links of a few Mbit/s](sizing-a-pause.md#narrow-links) remain erratic. Each row has six runs of 480 s, at loads of 1.2 to 2.

| traffic | deferring | first pause after | behind in the end | epochs ended | runs that dropped packets |
|---|---|---|---|--:|--:|
| six taps, 30,000 packets/s | no | 115 to 145 s | 3 to 93 s | 20 | 1 |
| | yes | 115 to 140 s | 3 to 37 s | 16 | 0 |
| two taps, 20,000 packets/s | no | 140 to 280 s | 35 to 123 s | 30 | 0 |
| | yes | 140 to 155 s | 23 to 75 s | 32 | 0 |
| six taps, 1,000 packets/s | no | 120 to 150 s; none in three | 21 to 145 s | 0 | 0 |
| | yes | 130 to 380 s; none in two | 17 to 213 s | 0 | 0 |
