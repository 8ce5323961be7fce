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

The first 200 seeds all passed, which proves nothing. `tools/sim/planted-bugs.sh` edits the production code, one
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

The two about taps have since been [replaced by six](giving-up-on-a-tap.md#when-now). Run again at 5c2b2ad, all eleven were caught by the same checkers, and "no fencing" also made one seed panic.

We expected "no fencing" to double records. It stops the cluster instead: a stale commit names pieces that their holders
have already deleted as garbage, or so we read it; we did not trace those seeds.

Two planted bugs that the seeds stopped catching now have tests of their own, which the script runs. Both edits still do harm.

| planted bug | why the seeds miss it, as read from the code | what its test shows |
|---|---|---|
| giving up trails by `max-lag` (0 of 300 seeds) | It used to make records late. Early exports now keep the deadline, and the checkers allow them for as long as a tap is away. | 3 s after the give-up is due, the shards trail by 25 s. Without the bug they trail by under 5 s. |
| a commit may pass an unknown change (0 of 100; once 2 of 300) | A commit must reach over 5 s past every committed position, and land after the order but before its node hears of that. | Raft stalls for 10 s, and then takes the order first. A record is exported twice. |

## What it found, and what it missed

At first it found one bug, the [trailing node](commit-and-failover.md#what-testing-changed). Later the same family found two
more: an exporter's fixed cost that [slowed catching up](commit-and-failover.md#overload), and
[damage that nobody reads](commit-and-failover.md#damage-that-nobody-reads). The second family, below, found more still.
It missed those that real processes showed:

| missed | because |
|---|---|
| offers flooding a node's queue | handling a message takes no simulated time |
| an added tap's first slices | its scenarios neither added nor retired taps |
| damaged second copies going unnoticed | it loses one disk a run, and this needs a second failure after the first |
| the [collapse under overload](full-load.md) | links between nodes have no bandwidth in it |
| a restarted voter waiting for one that is down | the model's voters vote at once |

So it is good at interleavings and blind to cost, and it does not replace the [fault tests](fault-test-findings.md).

## A second family of seeds

The first family varies what happens to nodes, and hardly what happens to taps. A review of the cluster's logic listed
what it never does, and seeds from 1,000,000 on do those things. They are a family apart so that the old seeds replay as
they did. Of the first 500, 18 failed.

| bug | shown by | fix |
|---|---|---|
| A new agent for a broken tap declared it anew, from above every shard. The time in between had no packets and no gap. | 1000217, SilentlyWrong | The tap stays declared, and the new feed takes over. |
| A retired file tap had sent far ahead. Added again, it was refused that time, with no gap. | 1000073, SilentlyWrong | A node starts over if it has received past a tap's new start, not only if it has analysed past it. |
| `add-tap` just after `retire-tap` said "declared" and changed nothing. | a test of the ledger | It is refused until every shard is past the tap's end. |
| A live tap died between announcing its end and the ledger having it. It was waived up to its end and then waited for. | 1000431, 140 s late | It is missing like any other. |
| When the last live tap ended while another was absent, the clock fell back to the committed position. | 1000104, 30.07 s | The last reading carries on. |
| A feed that broke off exactly on a grid line, last of all, left no gap. | a test of the coverage | A gap of one microsecond marks the open connections. |
| A trailing node that cannot commit, as in a sink outage, cannot shed shards, so its handicap grew without end: to 3,598 in an hour, which takes 20 hours to work off. | a test of the handicaps | Only what it has shed adds up. |
| A waiver covers all earlier time. A tap that stalled for 7 s while a sink outage held the shards back was refused slices from up to 15 s before the stall, which it had kept. | a fixed scenario | A node does not use the waiver of a tap that it hears again. |

The four without a seed were found by reading. The default `idle-timeout` mostly hides the first bug from live traffic, since
its 18 s of partial records cover a hole of about 7 s; most of the seeds that caught it have one of 2 s.

Seven later failures were the checkers' own. Four were `idle` against `end_of_feed` after an order had moved the end of
all feeds into the past, one a slow run taken for a stuck one, and one a constant that assumed the default idle timeout.
The seventh, 1004899, is allowed by the promise but worth knowing: a tap on a narrow link was never given up on. Two
healthy nodes in turn were fenced as deaf to it, and each failover excused its backlog.

We also expected batches of 1 ms to starve on a credit of 48 offers between sites. They did not at this light load, where
one offer covers much quiet time. Dense traffic was not tried.
