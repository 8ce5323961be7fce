# The check of 0.7.0 at cf5fbd9d

[A later check](check-after-spare-copies.md) followed more changes.

A model that wrote none of the code ran these after the last fix. Each ran once, on one AMD EPYC of 32 cores. [Earlier runs](#earlier-runs), with their failures, come last.

| Check | Result |
|---|---|
| [The promises](#the-promise-check), in 18 runs | No acknowledged packet was lost or doubled, and every whole record equalled the fault-free one. Three runs were flagged, for behaviour that the manual describes |
| `crosstap-faults run --jobs 24` | All 104 scenarios passed, with 1,461 M packets and 17.8 M records. It took 9 minutes beside the soak, with 0.1% of steal time. [Times](../docs/performance.md#failover) |
| `crosstap-sim seeds 13100000 10000`, profile `checked` | All passed. The worst delay was 27.6 s |
| [A soak](#the-soak) of 30 minutes with faults | Exact, and no record late. The nodes' memory grew by 7% |
| [Upgrades](upgrade-check.md) of killed clusters of the three releases | All six passed |
| [Names and units](#names-and-units), against 82064674 | The same |

## The promise check

| Promise | Runs |
|---|---|
| [The four promises](../docs/promises.md), files that never change, and the totals of `status` | All. Evictions only in the fault test |
| They hold with commits in flight across a restart, and while a backlog is taken in turns | `flight`, `turns`, `nemesis-wild` |
| Taps have answers within 4 s of a leader's failure | `votes` |
| Nodes join and leave through faults, with shards so large that standbys copy them in advance | `standby`; small shards in `admin-faults` |
| An admin command applies once, and a confirmed one stays | `admin-repeat`, `standby` |
| [Takeovers](../docs/taps.md#restarting-with-no-gap) leave no gap, and revoked keys are refused | `seamless`, `stalled`, `rough`, `blackout` |
| [Overload](../docs/recovery.md#overload) pauses shards, which return. Packets that are not counted are spooled | `pause`, `overflow` |
| [Shippers](../docs/shipping.md) deliver exactly once to ClickHouse, and at least once elsewhere | `targets`. Standard output in `flight`, `overflow` and the four runs of takeovers |
| An older copy of the sink costs no record | `copy` |
| One wrong clock does not move the cluster's time. A restarted file tap counts nothing twice | `clock-`, `files-killed` |

The [method](promise-check-of-takeovers-and-pauses.md#method) is the previous check's, with these additions in the first twelve runs. A look-up must hold all that the one before it held, and nothing twice.
If no fault made a record partial, four reports must equal the fault-free run's, minute by minute. The late records in `status` must be those that the check counts.
Those twelve had new seeds. The other six keep their traffic, and `admin-faults` and `nemesis-wild` had new seeds for their faults.

The check caught all six ways in which the evidence of `targets` was then tampered with: a record removed, doubled or altered, a file delayed, and a shipped row removed or doubled.

| Run | What happened | Packets exported | Worst delay | Result |
|---|---|--:|--:|---|
| `flight` | 34 times, a node was paused while another restarted. In six of them all restarted | 7,762,690 | 21.7 s | ok |
| `turns` | Four cuts of a site for 16 s. After three, a node restarted during the catching up | 10,667,857 | 25.5 s | ok; partial only as `tap_behind` |
| `votes` | 27 leaders killed, paused or cut off | 9,174,721 | 19.8 s | ok; at most 3.6 s between a shard's answers |
| `standby` | Ten shards of several MB. Seven nodes joined and seven left. A fault hit each join and drain, and the leader lost its disk after each retirement | 52,167,214 | 19.8 s | ok; 76 of 83 loads of a shard lacked under 1 MiB |
| `targets` | 19 node faults. ClickHouse: 102 shippers and 17 engines killed, two cursors deleted. Kafka: 105 shippers killed, 13 outages of brokers | 8,452,180 | 20.0 s | ok; both had all 68,217 records, ClickHouse once each, Kafka with 1,274 repeats |
| `copy` | Seven times an older copy replaced the sink for 6 s, with 22 node faults and no readers | 8,111,187 | 24.3 s | ok (1) |
| `seamless` | 31 takeovers, 7 rotations of all keys, 25 node faults | 19,540,137 | 19.9 s | ok |
| `stalled` | 39 takeovers, 6 rotations, 27 node faults, a tap stalled four times | 10,058,010 | 26.1 s | ok; partial only as `tap_behind` |
| `rough` | 9 takeovers with an agent killed, stopped or paused, and 26 node faults. `idle-timeout` 5 s | 10,062,976 | 10.9 s | ok; the gaps are marked |
| `blackout` | Five times, all nodes killed while all 14 taps were being taken over | 6,934,914 | 20.7 s | Exact, none partial. **Flagged** (2) |
| `overflow` | All nodes down for 65 s, with buffers of 1 MiB | 5,341,629 | 83.4 s | Exact. **Flagged** for 13,486 late records (3) |
| `pause` | 2 M packets/s on links cut to two thirds of their load for 138 s, then 51 takeovers and 8 node faults | 907,309,389 | 64.3 s | Exact; 47 of 96 shards paused, and all returned. **Flagged** for 353,084 late records (3) |
| `admin-faults` | Nodes added, drained and retired, with a fault in each step | 118,448,136 | 19.7 s | ok |
| `nemesis-wild` | Up to three faults at once | 123,778,688 | 25.4 s | ok |
| `admin-repeat` | The leader pauses before it answers `retire-tap`, and wakes once the tap has been added again | 27,397,675 | 19.2 s | ok |
| `clock-tap` | An agent's clock an hour ahead | 347,630 | 18.8 s | ok (4) |
| `clock-node-kill` | A node's clock an hour ahead, and another node killed | 387,378 | 19.5 s | ok (4) |
| `files-killed` | File taps killed and resumed | 12,027,690 | | Equal to the fault-free run |

1. In one of the seven swaps, four nodes each wrote one record file into the copy, and noticed within 10 ms. Each wrote the same bytes to the real sink once it was back.
2. Eight of 70 old agents exited with 1 and left an `unanswered` spool, [as the manual says](../docs/taps.md#restarting-with-no-gap) for nodes that restart during a takeover. The sink had every packet of the traffic.
3. Records [may be late](../docs/promises.md#when-records-are-late) then, and `status` counted just as many. Sink plus spool equalled the traffic for every pair of endpoints. In `pause`, 19 records with only `after_gap` differ from the fault-free ones, which that reason allows. They were not traced.
4. All records were partial, as is usual just after a live pipe's start. So these two runs check the counts and the cluster's time, and not the columns.

**Not checked here:** a process's memory budget, retention, pseudonyms, live interfaces, delay on links, a real power cut, and full load. ClickHouse was chdb behind the tests' HTTP front, and Kafka was librdkafka's mock.

## The soak

Five nodes took 100,000 packets/s from 14 uneven taps, one of them 3 s late, with 40,000 open connections. There were 58 takeovers and 140 node faults, of which 73 hit the leader:
20 each of kills, quick restarts, pauses, cuts, one-way cuts, old disks and empty disks.

All 174,903,051 packets were counted once, and all 514,014 records equalled the fault-free ones, as did the reports. `verify` passed. The worst delay was 19.9 s, and a shard's answers were at most 3.8 s apart.
All 216 readers exited with 0. A shipper that ran throughout gave each line once, and those that were killed missed none.

| Medians, in MiB | minutes 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|--:|--:|--:|--:|--:|--:|
| all nodes, resident | 259 | 263 | 265 | 269 | 271 | 276 |
| the two that never restarted | 54, 54 | 56, 58 | 57, 59 | 59, 61 | 60, 61 | 61, 62 |
| all nodes, on disk | 23.4 | 25.4 | 26.5 | 26.9 | 27.6 | 28.1 |
| an agent that was never replaced | 48 | 48 | 48 | 48 | 48 | 48 |

**The nodes' memory and disk had not levelled off.** A node that never restarted still gained about 1 MiB in five minutes. [Later runs](bugs/growth-in-soaks.md#the-nodes) found two bounded causes, and no leak.

## Names and units

Times got types and new names throughout the code, which should change nothing outside. So both builds ran the same cluster at the same moment, with a node's and a tap's restart.
We listed every line of help and of the configuration, the metrics of nodes, console and shipper, and the JSON keys of `status`, reports, records, open connections, histories, logs and the console's API.
All 2,292 entries were the same. No number differed by a factor of 20, so none has changed its unit. Keys that appear only in rarer states were not seen.

## Earlier runs

| Build | Run | Result |
|---|---|---|
| 82064674 | Short trials of `targets`, `standby`, the soak and the tampering | ok |
| b612a4a7, starved | The fault test | **All 21 scenarios that ended had failed**, and we stopped it (5) |
| | `flight`, `turns`, `votes`, `targets` | **Failed**: records were late and packets refused. Counts were exact, whole records right, and no shipper missed a record. In two, `status` counted over 800 more late records than the check |
| | `clock-tap`, `clock-node-kill` | **Failed** by the script's mistake: its fault-free `analyze` lacked `--complete`, so 189 of those records were `unwatched`. We added the option |
| | `standby`, `small`, `rough`, `seamless`, `set-timeouts`, and the names | Stopped or timed out, and not judged |
| b612a4a7, with priority | The fault test | **102 of 104** (6) |
| | 2,000 seeds from 13,000,000 | All passed; 26.9 s |
| | `standby`, `votes`, `clock-tap`, `clock-node-kill` | ok |
| | `small`: links cut from 4.7 to 3.5 Mbit/s | Exact, with about 80,000 late records. 44 shards were paused after 121 s, where [earlier builds paused none](promise-check-of-takeovers-and-pauses.md#runs) |
| | The names | One gauge and some nulls were missing. The two runs had their tap's gap at different places in the minute, so the last comparison ran both at once |

5. It shared 16 cores with compilers and other clusters, at a load of up to 1,200. `nice` gave it no priority, because the kernel groups processes by session. Most failures were late records and refused packets, and no whole record was wrong.
   Seven scenarios failed `CountedOnce`. Each of those had ended with files in the outbox or connections still open.
6. Both failures came in the first 90 s, at a load near 400, and both runs were exact and on time. In `resume-after-eviction` a shard gave no answer for 4.15 s, though it had moved after 1.8 s: a [known issue](../docs/known-issues.md).
   In `site-away-leader`, 2,424 `tap_behind` records were exported before they were due. A busy node [may do that](../docs/promises.md#while-a-tap-is-behind), and the fault test [did not allow for it](early-exports.md#the-fault-test-and-busy-nodes).
