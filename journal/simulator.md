# Simulating the cluster

## The problem

The promises must hold for any timing of a failure. A run on real processes takes over a minute and tries one timing.

## The choice

The cluster's logic takes inputs and a time, and returns outputs. The simulator steps it in 10 ms quanta; 80 s of a
cluster take about 0.13 CPU-seconds, some 700 times real time.

Raft is a model in it. Running openraft there would have needed a simulated async runtime, and its randomness and
clocks under control, to test a library that is not ours. What *is* ours about Raft, the boot rule, is
[model-checked](boot-rule.md) instead. The model is harsher than Raft on the node: it repeats 3% of proposals up to 5 s
later and loses 1%.

## Can the checkers fail?

The first 200 seeds all passed, which proves nothing. `experiments/planted-bugs/run.sh` edits the production code, one
bug at a time, and runs 300 seeds:

| planted bug | seeds that caught it |
|---|---|
| ack before commit | 9 Miscounted, 115 Stuck |
| no fencing | 26 Stuck |
| a forgotten gap | 47 SilentlyWrong |
| a refused slice is called counted | 92 Miscounted |
| a new feed inherits the old one's account | 2 Miscounted |
| one copy is enough | 7 Late, 50 Stuck |
| deltas deleted too early | 245 Miscounted |
| each holder names a file its own way | 81 Duplicate |
| waiting too long for a tap | 7 Late |
| one node may give up a tap | 13 NeedlesslyPartial |
| evictions go uncounted | 10 UncountedEviction |

We expected "no fencing" to double records. It stops the cluster instead: a stale commit names pieces that their holders
have already deleted as garbage, or so we read it; we did not trace those seeds.

## What it found, and what it missed

It found one bug, the [trailing node](commit-and-failover.md). It missed those that real processes then showed:

| missed | because |
|---|---|
| offers flooding a node's queue | handling a message takes no simulated time |
| an added tap's first slices | its scenarios neither add nor retire taps |
| damaged second copies going unnoticed | it loses one disk a run, and this needs a second failure after the first |
| a restarted voter waiting for one that is down | the model's voters vote at once |

So it is good at interleavings and blind to cost, and it does not replace the [fault tests](fault-test-findings.md).
