# The check of 0.7.0 at 21383582

A model that wrote none of the product ran these after [the low shards came first](low-shards-first.md). The method and the scenarios are those of [the check before](check-after-spare-copies.md#method).
The runs shared 20 cores of an Intel Xeon with each other and with some builds, at a load of up to 130. Steal time was 1.2% over all, and up to 9% in one sample.

| Check | Result |
|---|---|
| [A soak](#the-soak) of 30 minutes with faults | Exact, and no record late or partial |
| [The promises](#the-promise-check), in nine scenarios | All passed. `targets` ran twice, since its first run was set up wrongly |
| `crosstap-faults run --jobs 16`, on ten cores | All 104 scenarios passed, with 1,459 M packets and 17.8 M records, in 15.5 minutes |
| `crosstap-sim seeds 15000000 10000`, profile `checked` | All passed, so none deferred a shard. The worst delay was 27.1 s |
| [Upgrades](upgrade-check.md) of killed clusters of the three releases | All six passed |
| [Faults while shards are deferred](#faults-while-shards-are-deferred), in eight new runs | Six passed. **Both that killed an agent failed**, and one of them showed a bug |

**`status` counts too few late records if an agent is killed while its links are overloaded.** It lacked at least 3.3% of them in one run. 22be0903 has this bug too, and no test shows it yet.
No run lost or doubled an acknowledged packet, or wrote a wrong whole record.

## The soak

With seed 15100 there were 64 takeovers and 254 node faults, of which 165 hit the leader.

All 194,876,410 packets were counted once, and all 544,671 records equalled the fault-free ones. The worst delay was 24.9 s, and every shard answered within 3.0 s of each fault.
All 409 readers exited with 0. Both shippers gave each line once, though one was killed 92 times.

| Medians, in MiB | minutes 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|--:|--:|--:|--:|--:|--:|
| all nodes, resident | 259 | 264 | 272 | 270 | 271 | 270 |
| the two that never restarted | 56, 55 | 58, 58 | 60, 60 | 61, 61 | 61, 62 | 62, 62 |
| all nodes, on disk | 6.7 | 7.6 | 7.8 | 7.8 | 7.9 | 7.9 |
| an agent that was never replaced | 39 | 41 | 41 | 41 | 41 | 41 |

## The promise check

| Run | Seed, seconds | What happened | Packets owed = exported | Worst delay | Result |
|---|---|---|--:|--:|---|
| `pause` | 15101, 480 | Shards were deferred, and 11 s later 47 of 96 were paused. Seven node faults and seven takeovers followed in the pause | 116,324,398 | 69.9 s | ok; 89,694 records late in the overload, as `status` counted. 28,755,673 packets spooled, and all shards returned |
| `flight` | 15102, 300 | 38 restarts while a node was paused, seven of them of all nodes | 11,800,016 | 23.0 s | ok |
| `turns` | 15103, 260 | Five site cuts and four restarts | 11,865,461 | 27.5 s | ok; partial only as `tap_behind` |
| `spares` | 15104, 300 | Six disks lost, each with absent nodes, slow disks and a read-only sink | 28,531,567 | 31.8 s | ok; the sink's outages excuse that delay |
| `seamless` | 15105, 300 | 34 takeovers and 36 node faults | 12,766,040 | 26.0 s | ok |
| `stalled` | 15106, 300 | 36 takeovers, 29 node faults and five stalls of a tap | 11,448,058 | 28.3 s | ok; partial only as `tap_behind` |
| `targets` | 15107, 240 | 29 node faults, but neither ClickHouse nor Kafka started | 8,794,935 | 21.9 s | Exact, but **failed**: the script was run from a copy outside the repository, and did not find its mocks |
| `targets`, from the repository | 15107, 240 | 28 node faults. 79 shippers killed for each target, 12 engines killed and 13 outages of brokers | 8,794,935 | 22.0 s | ok; both had all 100,566 records, ClickHouse once each, Kafka with 3,140 repeats |
| `votes` | 15108, 240 | 23 faults of the leader | 8,341,341 | 22.0 s | ok; every shard answered within 2.1 s of each |
| `founding` | 15109, 200 | Six kills in the founding, and five starts of all nodes on empty disks | 9,132,038 | 27.8 s | ok |

## Faults while shards are deferred

`pause` heals its links before its faults, so they meet no deferred backlog. These runs have its cluster, traffic and narrow links, but default buffers, so nothing is paused.
The fault comes 109 s after the links narrow. *Early* runs narrow them from second 21 to 200 of 270, and shards had been deferred for only a few seconds at the fault.
*Late* runs narrow them from second 101 to 270 of 330, and shards had been deferred for about 48 s. Their script is not in the repository.

| Fault | Run, seed | Backlog at the fault | Packets owed | Exported | Worst delay | Result |
|---|---|--:|--:|--:|--:|---|
| The leader restarts, is paused and loses its disk, in turn | early, 15110 | 48 s | 80,635,028 | the same | 127.9 s | ok |
| | late, 15120 | 74 s | 103,719,300 | the same | 135.7 s | ok |
| A tap stalls for 10 s | early, 15111 | 50 s | 81,873,403 | the same | 97.4 s | ok |
| | late, 15121 | 72 s | 96,883,711 | the same | 98.1 s | ok |
| A takeover | early, 15112 | 50 s | 84,356,413 | the same | 122.6 s | ok |
| | late, 15122 | 76 s | 100,211,092 | the same | 137.6 s | ok |
| An agent is killed, and started 3 s later | early, 15113 | 50 s | 74,673,687 | 75,036,099 | 88.8 s | **Failed** (1, 2) |
| | late, 15123 | 76 s | 91,097,801 | 91,250,542 | 99.8 s | **Failed** (1) |
| The same at 22be0903, which defers nothing | early, 15113 | 45 s | 75,286,354 | 75,674,545 | 87.3 s | **Failed** (1, 2) |
| | late, 15123 | 49 s | 91,135,773 | 91,366,968 | 88.4 s | **Failed** (1, 2, 3) |

The six that passed refused no packet, even with a backlog over their `max-lag` of 60 s. Their records were partial only as `tap_behind`. A first start of 22be0903 lacked its `crosstap-faults`, and ran nothing.

1. The script demands that the two counts be equal, since its own scenarios kill no agent. But a killed agent's unanswered packets [may be counted](../docs/promises.md#1-an-acknowledged-packet-is-in-exactly-one-record), and in both runs of the new code it had 6.9 M.
   `CountedOnce` allows for those, for each pair of endpoints, and passed in all four.
2. `Status` failed, with the counts below. The likely cause was found by reading: a tap tells when it sealed its batches only up to its watermark, which a narrow link holds back.
   So those times die with the agent, and the nodes start the deadlines later. [The promise](../docs/promises.md#when-records-are-late) is that `status` then errs towards late.
3. `PartialHasCause` found no excuse for 354 records. The three that it listed had `tap_gap`, about 22 s after the agent's restart. This was not traced, and the new code did not show it.

| Late records | In `status` | In the sink |
|---|--:|--:|
| 21383582, early | 147,390 | 152,439 to 156,229 |
| 22be0903, early | 144,787 | 145,483 to 153,688 |
| 22be0903, late | 135,618 | 136,148 to 142,607 |

## The review of 2c9450cf

**Nothing was found that loses, doubles or wrongly marks data.** Deferring changes only the order among shards. A paused shard's tap passes its backlog in one withheld part, and still holds each slice until its refusal is committed.
The changed `Pause` command was not in 80ce08a3.

**No fault began a deferral.** The nodes' logs have none in the soak, the upgrades or the eight scenarios without overload. The fault test's logs were not searched. Only the simulator's test covers a SYN burst, and it was not run here.

- **The rule for SYN bursts also holds back a new cluster.** Its open connections for each established one rose from 1.0 to 2.2 as its tables filled, which passes for a burst for two minutes.
  The early runs deferred about 107 s after the links narrowed, and the late ones after about 60 s. So `pause` has almost no deferred backlog, and the fault test's `overload`, which it follows, probably has none either.
- **A takeover waits for the deferred shards.** In the late run it took 61 s, and ended only once the links had healed.
- **A killed agent's gap is longer in the deferred shards,** since their packets wait in its memory. It is marked.

## The changed tests

| Commit | As strict as before? |
|---|---|
| 1870a3ee | Yes. Its workload changed, so the fix that it guards, f92d835d, was undone in copies of 21383582 and 22be0903. In both, the test fails if usage counts paused shards. In both, it still passes if only their steps count again |
| f79041a7 | Yes. The condition moved to the only caller, and the test is unchanged |
| 3dc2be59 | Yes. The gate's cells and limits are unchanged, and it lists more |
| 01b1d3dd | Slightly looser, but it is an experiment's output and no test. A loss in the last batch no longer counts as a lossy batch, but still shows as missing frames. The cold rate is still printed first |
| 8aa17983 | Stricter. Three expected failures must now pass with the same seeds, and the removed test allowed what its neighbour forbids. The added single seeds also accept a null |

## Not checked

- The product's code in the other commits since 2a164900 was not reviewed. No run here captures on a live interface, so none covers the rings' merging in 58e52a10, or is known to reach the crew in 2a0d6416.
- Deferring with processors as the limit, or with more than two taps, on real processes.
- The tampering, the six runs of the earlier outside check, the 81 scripts and the accuracy gate were not run again.
- All that [the check before](check-after-spare-copies.md#the-promise-check) left out.
