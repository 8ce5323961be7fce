# The testers of 0.8.0

All were models that wrote none of the code. Each find has a file among [the bugs](known-bugs.md#found-in-070-or-in-its-fixes), or a paragraph in that of the fix which caused it.
Steal time was 1 to 42%, so few deadlines were judged.

## On 0.7.0

| Part | Finds | The worst |
|---|--:|---|
| Recorded histories, commits and disks | 5 | A leader without its sink hid drops. `restart safe` beside a hung disk |
| Backup, restore, upgrade, certificates and admin commands | 7 | A retired node took 93,018 acknowledged packets. One bit of a hash key made 16% of the records wrong |
| Reports, and the analysis of real Linux TCP | 13 | One-way connections that wait after their handshake counted twice. Unknown loss read as 0% |

The histories checked 38 of an outside list's 141 promises, and 23 in part. Nothing was evicted or paused in them, so memory pressure and overload were not checked.
Over 130 power cuts that dropped or tore unsynced writes, on 1 to 7 nodes, lost and doubled no acknowledged packet.
Without AVX2, under qemu, agents, `records` and `report` gave the same results. `node` and `analyze` were not tested so, since qemu refuses their call about huge pages.

## On the fixes

| Fixes | Finds | Caused by a fix | The worst |
|---|--:|--:|---|
| Safety, runs, revocations and the console | 6 | 5 | A flipped bit let a revoked key in |
| The sink, retention and shipping | 5 | 4 | An older copy was still accepted in a race |
| Agents and capture | 9 | 8 | One stray SYN ended the watch for darkness |
| Clocks, deadlines and Kafka | 5 | 5 | Some wrong clocks were no longer corrected |
| The analysis and links | 6 | 6 | One lost SYN-ACK nulled the RTT |

What is left of these is among the known issues or [the costs](cost-of-the-fixes.md). The fixes of these finds were rerun with the testers' scripts, and one more model read them. Testers attacked most of them [on dc47410d](#on-dc47410d).
One tester read all unsafe code in `capture`, and found it sound.

They found five checks weaker than before, which have been restored or replaced since.

## On dc47410d

| Part | Finds | The worst |
|---|--:|---|
| Recorded histories, with evictions and overload | 4 | Paused shards never returned beside a late tap |
| Agents, live capture and real Linux TCP | 8 | A switch's own frames hid a dead VXLAN mirror. A clock offset made 0.94% loss read 14.3% |
| Reports, alerts, shipping and revoked keys | 5 | A running share sent nothing again to a table that had been emptied |

In 43 histories no acknowledged packet was lost or doubled, and no whole record was wrong. They checked 10 of the 141 promises, and 40 in part.
Nodes refused a revoked key from the tester's own TLS client on all six services. Whether a retired node's key can propose to Raft was not settled.

## On the fixes after dc47410d

| Fixes | Finds | Caused by a fix | The worst |
|---|--:|--:|---|
| Sinks, seats, fencing and deadlines | 2 | 2 | Nodes stopped publishing after a loader had deleted files |
| Rings, stated progress and negative counts | 3 | 2 | Random fanout reordered frames with equal times |
| The analysis of links | 2 | 0 | [A sound link was called dead](bugs/three-taps-and-a-dead-link.md). Both are open |

The last had its build for only 12 minutes. In its one live run with real TCP, an outage of 40 s, a reroute and a restarted agent, no sound link was blamed.
A fourth only read its fixes, and ran nothing. One of its leads [proved true](bugs/clocks-that-drift.md#the-correction-was-undone). No tester has attacked the correction of drift, late gaps, the newly watched sources, ClickHouse's stated progress, the mending of these finds, fanout by flow, the memory budget of searches, RTT samples that are taken back, or the rationing of a backlog.

## On 89f1c2a4

| Part | Promises that held | In part | Broken | Not checked |
|---|--:|--:|--:|--:|
| 17 recorded histories | 18 | 23 | 0 | 8 |
| The operator's tools and shipping | 0 | 26 | 1 | 23 |
| Agents, captures and reports | 1 | 27 | 1 | 15 |

In the 16 histories that finished, no acknowledged packet was lost or doubled. The other stopped: `status` said `restart safe` although the leader's log had been removed.
709da9dc is meant to mend that, but the history was not run again. In one history a node took 98 MiB of 96. Both promises count as "in part" above.

Three finds have been mended since. Each showed twice on chdb, with status 0, and passed without its trigger. The causes are from reading.

| Find | Records | Cause |
|---|---|---|
| ClickHouse's disk is restored from a backup | 4,249 of 7,119 | `keep_to_table` drops receipts only for an empty table or another UUID |
| A table is dropped, and one of two shares is shipped anew under another `--name` | 8,520 of 11,338 | `Backlog::look` counts the receipts of every cursor of the target, whatever its table |
| A record file is lost before it is shipped | | The backlog looks only at listed files and the cluster's progress |

A fourth showed once, and is fixed: a file's clock with both an offset and a drift gave a server's RTT of 170 ms for 20.
With no fault, no more records were partial than with 0.7.0: on 13 lab sets, 34 public captures, `demo`, and real TCP with takeovers.

Their leads:
- After an upgrade from 0.7.0 under load, `report loss` had 50,329 packets for the records' 70,085. All records were partial.
- A takeover of a silent tcpdump pipe takes 61 s, and can leave a `doubtful` spool, as with 0.7.0.
- `CrosstapNoLeader` was not firing 40 s after the quorum was lost, perhaps for the times of the scrapes.
- One record of `zeek-pppoe-over-qinq.pcap` has other spurious and lost counts than with 0.7.0.

Against 0.6.0, the accuracy gate fails 5, 1 and 4 cells of generated traffic with seeds 9101 to 9103. The worst are `lost_between_taps`, 37 for 19, and spurious ones, 323 for 239, both with late mirrors and a skew of 25 ms. They were [traced later](gate-against-0.6.0.md).

## On 024b28e3

| Part | Finds | Verdicts: held | In part | Broken | Not checked |
|---|--:|--:|--:|--:|--:|
| Recorded histories | 4 | 23 | 22 | 2 | 6 |
| The operator's tools and shipping | 9 | 23 | 20 | 8 | 2 |
| Agents, live capture and real TCP | 5 | 6 | 23 | 4 | 7 |

A verdict can cover several promises. Steal time was up to 15%.
The worst finds were [a damaged index that passed for a copy](bugs/damaged-index-of-a-pack-file.md), a second revocation that the systemd units forbade, and [the correction of drift](bugs/clocks-that-drift.md), which made two new wrong answers and was removed.

These held: power cuts that included the sink, 130 rolling restarts, 30 moves of the sink under faults, upgrades from all four releases, and six processor models under qemu.
The rings lost nothing unmarked through overflows, tags, jumbo frames, flaps and pauses, and a second reading of their unsafe code found no flaw. With no fault, real TCP with takeovers had no partial record.

Their leads, none traced:
- With paused shards, reports had 3.5% fewer refused packets than the taps, and some bounds of asymmetry missed.
- A flood with fully random sequence numbers gave a whole record.
- Frames with a priority tag, a VLAN tag and MPLS counted as drops, once. `report gaps` lacked the gap of a start in three runs.
- `check-upgrade` does not judge the file's memory, timeouts or sink.

## On the fixes after 024b28e3

All four had d2e235b7, and from 9 to 30 minutes.

| Fixes | Finds | The worst |
|---|--:|---|
| Restores, lost files and cut lines | 7 | [A running shipper doubled parts that were attached again](bugs/after-a-restored-table.md), which the fix had caused |
| Cursors, and the other operator's fixes | 6 | [Two shippers deleted each other's claim](bugs/one-cursor-for-two-targets.md) |
| Commits, links, safety and disks, in 57 runs | 1 | [The go-ahead came back once a slow node was drained](bugs/restart-safe-beside-a-slow-store.md) |
| The analysis, without a cluster | 2 | [Slow timestamps voided a steady RTT](bugs/slow-timestamps-voided-a-steady-rtt.md), which the fix had caused |

Seven are mended, and one in part. Their scripts were run again, but for that of the units' restarts, and no tester has attacked those repairs. The rest are among the known issues.
Nor has a tester attacked the fixes for three taps in series, the default rings, a host's own tunnel, late frames in a takeover, or the time by which keys expire.

## The last check of the promises

A new tester recorded 56 histories, 34 of them on d2799e94, the last change to the programs. No acknowledged packet was lost or doubled, and no whole record was wrong. With single faults the worst delay was 28.7 s.
The load was only 6,000 to 60,000 packets a second, on crowded cores. Full load, accuracy, the order of evictions and panics were not checked.

- `restart safe` was still said 24 s after a disk had turned slow, and records then took 67 s. It was withheld from 34 s on.
- With `--established`, asymmetry's minimum was 30.94% for a true 30.88% in the minute before a tap's gap, twice. By reading, handshakes that complete only in a later piece are missing from its denominator. No cure was tried.
- Once, `status` gave a worst delay 1 s below the checker's.

A soak of 13 minutes on 95e2b9bb, with 40 node faults and 14 takeovers, was exact and shipped every record. Its nodes levelled off at 61 MiB. Two of 30 minutes had not ended when this was written.

## Runs after the fixes

All ran beside other work.

| Check | Build | Result |
|---|---|---|
| The outside scripts of 0.7.0's bugs | 63f385c7, lightly optimised | 84 of 92 pass. Six show known issues: two of slow nodes, two of memory and two of early records. Two have a mock broker that lacks Fetch, and pass once it has |
| The outside scripts of earlier bugs | 8aff3c7e or just before, likewise | 80 of 81. The other ran out of time, and passes with a release build of f0ae896e |
| The outside cases | f0ae896e | 274 of 274 |
| The accuracy gate against 0.7.0, seed 7101 | f0ae896e | Passes, with its limits unchanged |
| 500 seeds each from 16,000, 1,200,000, 2,200,000 and 4,200,000 | f0ae896e | One fails: 2200367 is `LateForASite`, as with 0.7.0 |
| `scripts/upgrades.py` from 0.6.0 and 0.7.0 | f0ae896e | Every acknowledged packet is in one record. One of four runs failed, because 0.7.0 itself had marked 362 records `unwatched`. The script now gives it `--complete`, and both runs from 0.7.0 pass |
| The fault test | 2efe07be | 137 of 137 |
| The outside cases, and the accuracy gate with seed 7101 | 2efe07be | 274 of 274, and it passes |
| 250 seeds each from 26,000, 1,300,000, 4,300,000 and 6,100,000 | 2efe07be | Two fail, and have been mended since. 4300148 has 2,450 `handshake_packets` in summaries for 2,449. In 6100182 a record is 0.08 s late, which is [since fixed](bugs/due-just-after-a-wait.md) |
| CI | 919b77ca, 30b15a6e, 2efe07be | The first failed on a Python file's format. The others passed |
| CI | c48ea7d6, d2e235b7 | The first failed: a simulated site cut made 117 records 0.5 s late, which 651222e0 mended. The second passed |
| The fault test | d2e235b7 | 132 of 137. `readers-records-stuck` showed [a bug](bugs/stuck-files-were-told-late.md). In four scenarios of stalled taps a pause was cut short, at the moment when the shell that had started the test ended |
| The fault test | 95e2b9bb | Stopped after 41 scenarios had passed, for a later build |
| 100 seeds of each of the seven families | d2e235b7 | All pass |
| 10,000 new seeds | 95e2b9bb | 12 fail, each with a record or summary up to 1.8 s late. Four are `LateForASite`. The other eight are in two families, in which 024b28e3 fails as many of the same 2,000 |
| The outside cases, the gate, `scripts/upgrades.py` from all four releases, and the demo from the package and from a git URL | 95e2b9bb | All pass |
| All outside scripts of bugs | 95e2b9bb | 166 of 173. Slow reads and a console that waits for a silent table are known issues. Two expect status 0 from a table that truly lacks files, and pass on d2799e94 once they allow 1. Two have a mock broker that miscounts or times out. One waits in vain for frames that a ring has lost and marked. Those three were not traced further |
| The outside cases, the gate, and `scripts/upgrades.py` from all four releases | d2799e94 | All pass |
| The demo from the package and from a git URL | d2799e94 | Both run outside the checkout |
| 10,000 more new seeds | d2799e94 | 7 fail. Four are `LateForASite`. In 53680 a record is 0.7 s late, in 53077 one is partial without need, and in 4700723 `status` understates a delay. Those three fail at 024b28e3 too |
| The fault test | d2799e94 | 135 of 137. In `tap-stalled-and-short-cuts`, 459 records left as `tap_behind` under a second too soon; it had passed twice on builds with the same rule. In `full-disk` the node exited as it should, but a warning came after its error, where the scenario reads the last line. Neither was mended |
| CI | d2799e94 | One test failed. It asked for a whole answer while the leader's statement of a stuck file still stood, and now waits for the next |

## Leads

None was shown twice. Those of readers and shippers [have been tried](known-bugs.md#suspected-wrong-answers-that-were-tried).

- After `abandon`, two successful handshakes of the minute before were booked as failed. After founding anew, reports lacked 5 to 8% of the packets, and `report gaps` had no row.
- A takeover just as the second of two nodes returns left packets that neither agent called counted. Nothing was lost.
- A hung spool disk blocks an agent's supervisor, and a hung write of revocations the taking up of certificates.
- One tunnel frame to a second address ends the watch of each VXLAN sender. A router's own interfaces in a pipe are not watched one by one.
- A reader does not notice if `connections/` or `summaries/` alone is unmounted. A search of pseudonyms without the key is not refused.
- Lone SYN-ACKs now stay dormant: 1.5 M of them at 128 MiB marked 371 unrelated records `after_eviction`.
- With a mirror that drops, zero-window stalls gave an `rtt_max_us` of 340 ms for 40. Seen only from the server, a connection that is reset without data is `half_open`.

From the later testers, and not tried:

- Reports may still not miss `analyze`'s summaries once their records have expired. `--explain` may show a negative count as 0. Joined halves can have a wrong `first_seq`.
- A route change during zero-window probes, in IPv6 without timestamps, gave 153 packets for 162. There a link of 7 ms also read 66 ms.
- Among three taps, one-way traffic gave a link 29 losses for 12, and a dead second link had 131 for 180. Mirror drops gave 610 first pieces for 606 connections.
- Returning from the deepest pause may take 7.5 minutes, not 5. With a backlog of 58 s, a stall of 8 s marked records that were late already.
- By reading, a finished shipper's statement may outlive a `TRUNCATE`.
