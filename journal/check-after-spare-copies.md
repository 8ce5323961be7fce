# The check of 0.7.0 at 2a164900

[A later check](check-after-low-shards.md) followed more changes.

A model that wrote none of the product ran these after the last change to it. Each ran once, on an Intel Xeon of 32 cores with 0.6% of steal time. [Trials](#trials) and their failures come last.

| Check | Result |
|---|---|
| [The promises](#the-promise-check), in 15 runs | No acknowledged packet was lost or doubled, and every whole record equalled the fault-free one. Two runs failed by their script's mistake |
| `crosstap-faults run --jobs 16`, on ten cores | All 104 scenarios passed, with 1,463 M packets and 17.8 M records, in 14 minutes. [Times](../docs/performance.md#failover) |
| `crosstap-sim seeds 14000000 10000`, profile `checked` | All passed. The worst delay was 27.5 s |
| [A soak](#the-soak) of 30 minutes with faults | Exact, and no record late or partial. The nodes' memory grew by 10% |
| [Upgrades](upgrade-check.md) of killed clusters of the three releases | All six passed |
| The 81 scripts that first showed the bugs of 0209a84 | 79 passed. The [same two as before](fault-test-results.md#for-070) failed, and pass as copies with `--complete` and `--force-vote` |

**Two checks of the fault test were too loose**, and were tightened before these runs. It [checked no deadline before a takeover](bugs/deadlines-before-a-takeover.md), and it
[overrated a busy node's backlog](early-exports.md#the-independent-review). Neither had hidden a fault that these runs show.

## Method

    journal/experiments/promise-check/run.py target/release NEW-DIR SCENARIO SEED SECONDS

Each node and agent is a process, in network namespaces behind a router. The traffic is the uneven `carrier` profile. Most runs have five nodes and 14 taps at 40,000 packets/s, with skewed clocks and silent connections.
A *node fault* is a kill, a quick restart, a pause, a cut in one or both directions, or an old or empty disk.

Each run is judged twice. DuckDB holds the taps' answers against the sink, and `verify` the sink against the generator's truth. Shippers' output is compared with the sink line by line, and a look-up must hold all that the one before it held.
Then `crosstap-faults check` applies all of [its checks](../tools/faults/README.md#method). Unlike in earlier checks, the comparison with a fault-free run and the deadlines are that checker's, and so are not independent of the fault test.

`run.py … tamper` doctored the evidence of `targets` in nine ways, and each was caught: a file missing, doubled or altered in the sink, an arrival removed, doubled or delayed, an answer changed, and a shipped row removed or doubled.

## The promise check

| Run | Seed, seconds | What happened | Packets owed = exported | Worst delay | Result |
|---|---|---|--:|--:|---|
| `pause` | 9101, 480 | Two taps' links narrowed until shards were paused. Then seven node faults and seven takeovers, all in the pause | 113,147,957 | 65.5 s | ok; 92,605 records late in the overload, as `status` counted. 26,256,481 packets spooled, and all shards returned |
| `flight` | 9102, 300 | 40 times, a node was paused while another restarted. In eight of them all restarted | 12,122,637 | 23.0 s | ok |
| `turns` | 9103, 260 | Five cuts of a site for 16 s. After four, a node restarted during the catching up | 10,304,133 | 27.6 s | ok; partial only as `tap_behind` |
| `spares` | 9104, 300 | Nine nodes at 100,000 packets/s. Five times: one or two nodes absent, two slow disks and a read-only sink, and then a disk lost | 28,873,393 | 29.7 s | ok |
| `seamless` | 9105, 300 | 34 takeovers and 33 node faults, with one tap 3 s late | 12,383,784 | 24.7 s | ok |
| `stalled` | 9106, 300 | 37 takeovers, 35 node faults, and a tap stalled five times | 11,723,772 | 29.0 s | ok; partial only as `tap_behind` |
| `targets` | 9107, 240 | 26 node faults. ClickHouse: 84 shippers and 11 engines killed. Kafka: 81 shippers killed, 14 outages of brokers | 9,735,100 | 22.0 s | ok; both had all 100,417 records, ClickHouse once each, Kafka with 3,443 repeats |
| `votes` | 9108, 240 | 30 faults of the leader | 8,866,378 | 22.0 s | ok; every shard answered within 2.1 s of each |
| `founding` | 9109, 200 | Six kills in the cluster's first seconds. Four times, the founder and then all nodes started on empty disks with the old ticket | 6,873,551 | 28.8 s | ok; no second cluster, even with `admin found` |

Delays are from a record's last packet, so a late tap adds to them. Six runs of the earlier outside check keep its traffic and its own judge. The first two had a new seed for their faults.

| Run | What happened | Packets owed = exported | Result |
|---|---|--:|---|
| `admin-faults` | Nodes added, drained and retired, with a fault in each step | 118,448,136 | ok; none late |
| `nemesis-wild` | Up to three faults at once | 123,778,688 | ok; none late |
| `admin-repeat` | The leader pauses before it answers `retire-tap` | 27,361,467 | ok |
| `files-killed` | File taps killed and resumed | 12,027,690 | Equal to the fault-free run |
| `clock-tap`, `clock-node-kill` | An agent's or a node's clock an hour ahead | 349,253 and 387,378 | Exact, but **failed** (1) |

1. The script's fault-free `analyze` lacks `--complete`, so 189 of those records were `unwatched`, as [last time](last-check-of-0.7.0.md#earlier-runs). Both passed with that option. All their records are partial, so they check counts and time, and not columns.

**Not checked here:** files of 4 MiB or more, whose copies are dealt out singly; the largest in `spares` had 1 MiB. Nor taps so heavy that they generate in lanes, live interfaces, look-ups on S3, keys' rotation,
retention, an older copy of the sink, memory budgets, delay on links, a real power cut, or full load. ClickHouse was chdb behind the tests' HTTP front, and Kafka was librdkafka's mock.

## The soak

Five nodes took 100,000 packets/s from 14 uneven taps, one of them 3 s late, with seed 9100. There were 66 takeovers and 240 node faults, 34 or 35 of each kind, of which 148 hit the leader.

All 178,124,085 packets were counted once, and all 544,349 records equalled the fault-free ones, as did the summaries. The worst delay from a last packet was 25.2 s, and every shard answered within 3.6 s of each fault.
All 409 readers exited with 0. A shipper that ran throughout gave each line once, and one that was killed 93 times missed none.

| Medians, in MiB | minutes 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|--:|--:|--:|--:|--:|--:|
| all nodes, resident | 250 | 262 | 265 | 269 | 275 | 274 |
| the two that never restarted | 55, 55 | 59, 58 | 60, 59 | 61, 60 | 62, 61 | 63, 61 |
| all nodes, on disk | 6.4 | 7.4 | 7.7 | 7.5 | 8.1 | 7.9 |
| an agent that was never replaced | 39 | 39 | 39 | 39 | 39 | 39 |

A node that never restarted still gained 0.4 to 0.9 MiB in the last five minutes, much as [before](bugs/growth-in-soaks.md#the-nodes).

## Found by reading

Nothing that loses data or loosens a check was found in 633942bd, 1119ed45, db80ba76, d617a5f5, fe9062a8, 9e8d7902 or a74f4ef3, or in the parts that were read of 98ac5614, 959df211, 8870010f and 5481ab93.
The first only changes the order in which holders are tried, and not how many a commit needs. The other changes since cf5fbd9d were run, but not read.

## Trials

These tried the scripts, on four cores of a machine whose load was near 150.

| Build | Run | Result |
|---|---|---|
| cb38d84c | `flight`, `founding`, `spares`, `targets`, `turns`, `stalled`, five minutes of the soak, the tampering, `files-killed`, and upgrades from ea96e91 | ok. A first call of the upgrades named a wrong path |
| | `pause` | Exact, but **failed**: the script gave the second of two taps a wrong name |
| | `pause`, with that mended | Exact, but **failed** `Status`, which showed [the checker's bug](bugs/deadlines-before-a-takeover.md). The same evidence passes the mended check |
| | The 81 scripts | The same 79 |
| | `site-away-leader` with `pps=300k,packets=50` in a debug build, with workers up to 17% busy | Passed both tightened checks, with 131,224 `tap_behind` records |
| | 24 seeds from 13,900,000 | All passed |
| 00f8e985 | The four `takeover` scenarios, `tap-replaced`, `tap-restarted` and `site-away-leader` | All passed |
| 3c42f915 | `votes`, and upgrades from 80ce08a3 | ok |
