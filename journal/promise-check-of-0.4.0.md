# The 69 promises on 0.4.0

Two independent testers, both models, repeated the [check](promise-check.md#method) with more kinds of fault and new seeds.

| Build | Held | Broken | Not checked | Acknowledged packets lost or doubled |
|---|--:|--:|--:|---|
| 7c3bdc1, which is 0.3.0 | 55 | 11 | 3 | none of 1,483 M, in 226 histories |
| b9d1b3b | 44 | 22 | 3 | none of 478 M in 63 histories; 570,520 in a rerun of the [replaced voter](bugs/replaced-voter-still-votes.md) |

The rows do not compare. The first counts only what its own runs broke: P3, P13, P15, P19 to P23, P41, P48 and P51. The second also counts every
[known bug](known-bugs.md), rerun or not. After b9d1b3b the product changed in two places: the longest probation, and an agent's exit status.

Records are held against a fault-free run of the same build. `ok` beside late records means an outage of the sink or the voters, a longer timeout,
or a history that does not judge the deadline.

## Verdicts on b9d1b3b

| Promise | Verdict | Evidence |
|---|---|---|
| P1 | broken by a known issue | Replaced voter (`nor_does_a_replaced_voter`), reproduced by `reboot`: 570,520 acknowledged packets missing. No loss in any other history |
| P2 | broken by a known issue | The same run: 754 records twice. Also unnoticed clock steps in captures. No duplicate in any other history |
| P3 | broken | [New](bugs/paused-as-it-seals.md): a paused agent with `max-lag` 1m, 40 s. Known: x-cutall 41 s (reproduced); a node's failure as a tap stalls; two split votes; a narrow leader. With default settings none late but in sink outages or waits for nodes |
| P4 | broken by a known issue | README's whole-but-wrong rows: sparse pipe, captures' starts, ends and clock steps, forgotten dark mirror, live drop count, `retire-tap`. Not rerun. No whole record differed in any history that judges it |
| P5 | held | tight-burst, dormant, chaos-tight |
| P6 | broken by a known issue | Replaced voter and a cut, as P1. cut-*, leader-sleeps, wild and the mixes held |
| P7 | held | swap-disks, damage-wait-kill, mixes |
| P8 | held | site-20, site-away, sitelink (even sites only) |
| P9 | held | kill-all; power (drops the page cache) |
| P10 | held | c-second; c-timing: none short after 14 s |
| P11 | held | c-copies |
| P12 | held | fence-times 1.4 to 1.6 s; c-timing; crash loops; lossy |
| P13 | broken by a known issue | A leader on a nearly blocked uplink can stay 10 s (known-bugs.md); not reproduced: narrow-leader and mtu-leader passed. A clean cut from the taps: 2.46 s |
| P14 | held | c-disks (one disk at a time). A needless fencing when all disks turn slow is known, and stalls nobody |
| P15 | broken by a known issue | `four_of_five_voters_go_on`, reproduced by c-voters and c-four_idle. The other cases held |
| P16 | not checked | An unchanged build cannot be made to panic |
| P17 | held | hot, files-killed, c-upgrade3_files |
| P18 | held | no-fault (19.7 s), agent-dies-with-node, dies-kill |
| P19 | broken by a known issue | `packets_from_before_a_cut_of_all_taps` (simulator only, untraced); the narrow leader. Held in all mixes |
| P20 | broken by a known issue | `a_quiet_pipes_agent_can_stall`; a pipe's stall of over 2 s is a gap; a proxy that keeps ports. tap-rst and tap-narrowdown now pass |
| P21 | broken by a known issue | Quiet pipe; killed agent behind a proxy; narrow link with little memory. c-health held (24.6 s, 3.6 s) |
| P22 | broken | [New](bugs/paused-as-it-seals.md): 138 counted of 407 late. Known: worst delay after a clock step; too many after a restart. Exact in x-cutall (1,202), restart-loop and all 8 outages |
| P23 | held | down-45, kill-all, lossy, crash loops |
| P24 | broken by a known issue | Two early records that prove to be one connection stay two first pieces (record.md); inferred from hostile, which waives the joined check (see P54). silent-faults and c-truth held |
| P25 | held | c-agents, mix-gaps1 |
| P26 | held | c-interface (veth), c-overflow3 |
| P27 | broken by a known issue | `analyze` names a tap as missing that was only idle; `a_pause_at_the_change_of_file`. Not rerun. c-missing, c-agents and mix-gaps1 held |
| P28 | broken by a known issue | What follows a partial connection's reset is whole if that is also evicted (known-bugs.md). c-truth (nat), hot and hostile held |
| P29 | broken by a known issue | Two `a_dsack_of_…` tests: a wrong count in place of a null. Sightings and bytes were exact (c-truth, c-scale) |
| P30 | held | Nodes' peaks in every history, down to 80 MiB; c-sizes 186 of 288 MiB. Not `analyze` |
| P31 | held | tight-burst evicted 1.28 M, none established |
| P32 | held | dormant, tight-burst, through P4's check |
| P33 | held | c-sizes (first row only), c-files |
| P34 | held | c-spread |
| P35 | held | Every sample of `status` |
| P36 | held | Spool sums in every history; c-agents, c-overflow3, c-up3, c-refused3 |
| P37 | held | files-killed, c-upgrade3_files |
| P38 | held | agents-twice, return-new-agent |
| P39 | held | c-files, mixes |
| P40 | held | c-agents |
| P41 | broken by a known issue | Replaced voter, as P1. mix-admin, drain-two and the typo case held. [A retired node that runs on](bugs/retired-while-cut-off.md) breaks only operations.md's "exits by itself" |
| P42 | held | c-voters, mixes |
| P43 | held | rolling |
| P44 | held | admin-repeat, leader-sleeps, mixes |
| P45 | broken by a known issue | `retire-tap` holds from up to a minute before the order, and more after a restart (not rerun). c-agents, tap-admin and the backdate case held |
| P46 | held | set-timeouts, chaos-set |
| P47 | held | c-security |
| P48 | broken by a known issue | Only `status`'s figures: `the_worst_delay_is_right_after`, and the late count beside a wrong clock. clock-tap, clock-node-kill and clock-stall held; no steps tried |
| P49 | held | c-reset |
| P50 | held | Every history; publish-kill, power, c-up3 |
| P51 | held | outbox-stale, outbox-fresh, mixes |
| P52 | broken by a known issue | `a_mount_point_that_init_saw_bare`. sink-unmounted and sink-empty-restart held |
| P53 | held | c-files; a reader through the mixes |
| P54 | broken by a known issue | hostile: reports have 14 connections fewer than the records have first pieces (record.md; the harness waives it). Packets add up in all 63 histories |
| P55 | held | c-missing. `report taps` can book a gap on the next minute (known), but `report gaps` has it right |
| P56 | broken by a known issue | `a_retransmission_that_is_on_its_way`. c-links held |
| P57 | held | c-truth (DuckDB, ClickHouse) |
| P58 | broken by a known issue | A node without a vote passed `/health` with stopped shards (known-bugs.md, seen once; not rerun). c-health held |
| P59 | held | c-security; garbage in the mixes (no bad frame from a real peer) |
| P60 | held | c-security |
| P61 | held | c-security, every history |
| P62 | held | c-files |
| P63 | held | c-upgrade1, 2, _files; from 0.3.0 c-up3, c-up5, c-upgrade3_files |
| P64 | held | c-security, c-files, c-refused3 |
| P65 | held | c-files |
| P66 | held | c-files. Unnoticed starts and ends are under P4 |
| P67 | held | c-files |
| P68 | not checked | At its size. c-scale (21 nodes, 140 taps, a thousandth, leader killed): 690,895 of 690,895 exact; c-sizes at a hundredth |
| P69 | not checked | No fresh real captures |

## The upgrade from 0.3.0

Clusters of 3 and 5 nodes were killed with about 5,000 open connections, an outbox and a spool. The new nodes were killed three times as they started.
The sightings equal the acknowledged packets (6,519,747 and 5,912,622), and a file tap's 64,784 records equal those of `analyze`. Programs of the two
releases refuse each other, and say so.

## A soak

Thirty minutes with 103 faults at c785ed0, as medians of five minutes. It checks no records.

| | 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|--:|--:|--:|--:|--:|--:|
| all nodes, MiB resident | 184 | 193 | 196 | 195 | 197 | 203 |
| all nodes, threads | 110 | 108 | 107 | 108 | 113 | 118 |
| all nodes, descriptors | 298 | 321 | 298 | 308 | 299 | 326 |
| all nodes, MiB on disk | 4.5 | 5.4 | 6.1 | 6.1 | 6.4 | 6.1 |
| the agent of 12 taps, MiB resident | 138 | 149 | 161 | 164 | 164 | 163 |

This time the agent levelled off, which it had not in [four earlier soaks](bugs/growth-in-soaks.md). Other tests overloaded the machine in the last ten minutes.

## Every run

### The whole check (85 runs, 63 with full histories, 478 M acknowledged packets)

| Run | Result | Judgement |
|---|---|---|
| admin-repeat | ok; 20809 records, 0 late, 95.7% partial, 93.8% needlessly; worst delay 19.3 s |  |
| agent-dies-with-node | ok; 20442 records, 0 late, 94.0% partial, 64.2% needlessly; worst delay 21.5 s |  |
| agents-twice | ok; 20810 records, 0 late, 99.1% partial, 96.4% needlessly; worst delay 19.0 s |  |
| c-agents | ok |  |
| c-copies | ok |  |
| c-disks | ok |  |
| c-files | ok |  |
| c-four_idle | FAILED ['P15 four of five resume'] | Product, known: four of five |
| c-health | ok |  |
| c-interface | ok |  |
| c-links | ok |  |
| c-missing | ok |  |
| c-overflow | no verdict | Harness: this seed's traffic fits the 6 MiB buffer (all 2,619,069 counted), so there was no spool to read. See c-overflow3, with 3 MiB |
| c-reset | ok |  |
| c-second | ok |  |
| c-security | ok |  |
| c-spread | ok |  |
| c-three | ok |  |
| c-timing | ok |  |
| c-truth | ok |  |
| c-upgrade1 | ok |  |
| c-upgrade2 | ok |  |
| c-upgrade_files | ok |  |
| c-voters | FAILED ['P15 new: four of five resume'] | Product, known: four of five |
| chaos-set | ok; 88204 records, 0 late, 0.8% partial, 0.2% needlessly; worst delay 20.7 s |  |
| chaos-tight | ok; 1667558 records, 423 late, 62.0% partial, 9.6% needlessly; worst delay 36.4 s |  |
| clock-node-kill | ok; 2039 records, 0 late, 100.0% partial, 78.3% needlessly; worst delay 19.5 s |  |
| clock-stall | ok; 9902 records, 0 late, 32.7% partial, 20.3% needlessly; worst delay 25.9 s |  |
| clock-tap | ok; 1992 records, 0 late, 100.0% partial, 65.0% needlessly; worst delay 19.3 s |  |
| crash-loop-leader | ok; 39711 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.8 s |  |
| cut-all-but-leader | ok; 39711 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.7 s |  |
| cut-calls-to-leader | ok; 39711 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 20.7 s |  |
| cut-joiner | ok; 39711 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 24.4 s |  |
| cut-tap-from-site | ok; 39711 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.7 s |  |
| cut-two-of-three-sites | ok; 39880 records, 0 late, 57.1% partial, 46.1% needlessly; worst delay 25.5 s |  |
| damage-wait-kill | ok; 17926 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.7 s |  |
| dies-kill | ok; 19573 records, 0 late, 93.9% partial, 51.6% needlessly; worst delay 26.7 s |  |
| dormant | ok; 3675182 records, 0 late, 68.0% partial, 3.8% needlessly; worst delay 20.5 s |  |
| down-45 | ok; 20832 records, 6780 late, 0.0% partial, 0.0% needlessly; worst delay 63.2 s |  |
| fence-times | ok; 39711 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 19.6 s |  |
| files-killed | ok; agents exit with [0, 0, 0, 0]; first 13379 records (0 partial), 3550551 sightings, 2356461331 sighted bytes; the other lacks 0 |  |
| fuzz1 | ok; 16739 records, 0 late, 12.4% partial, 8.3% needlessly; worst delay 26.0 s |  |
| fuzz2 | ok; 20821 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 11.5 s |  |
| hostile | ok; 48009 records, 0 late, 61.7% partial, 6.9% needlessly; worst delay 26.2 s |  |
| hot | ok; 11182 records, 0 late, 56.0% partial, 0.0% needlessly; worst delay 23.3 s |  |
| kill-all | ok; 17926 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 22.0 s |  |
| late-uncounted | ok; 20832 records, 11113 late, 0.0% partial, 0.0% needlessly; worst delay 86.5 s |  |
| leader-sleeps | ok; 39711 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.7 s |  |
| long-stall | ok; 21012 records, 0 late, 46.3% partial, 17.0% needlessly; worst delay 25.5 s |  |
| lossy | ok; 21995 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 28.0 s |  |
| mix-admin | ok; 52456 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 20.7 s |  |
| mix-gaps1 | ok; 76945 records, 0 late, 80.6% partial, 74.6% needlessly; worst delay 27.0 s |  |
| mix-gray | ok; 36311 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 20.3 s |  |
| mix2 | FAILED; 73766 records, 0 late, 0.6% partial, 0.6% needlessly; worst delay 26.3 s | Product: a retired node runs on; its records were right |
| mix3n | ok; 57130 records, 397 late, 0.0% partial, 0.0% needlessly; worst delay 30.7 s |  |
| mix4 | ok; 57130 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 28.0 s |  |
| mtu-leader | ok; 12591 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 20.5 s |  |
| narrow-leader | ok; 12591 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 26.4 s |  |
| no-fault | ok; 17926 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 19.7 s |  |
| outbox-fresh | ok; 354836 records, 185578 late, 0.0% partial, 0.0% needlessly; worst delay 87.7 s |  |
| outbox-stale | ok; 354836 records, 185578 late, 0.0% partial, 0.0% needlessly; worst delay 87.8 s |  |
| pause-loop-leader | ok; 39711 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.6 s |  |
| power | ok; 19431 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 21.3 s |  |
| publish-kill | ok; 39711 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 20.7 s |  |
| restart-loop | ok; 12591 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 19.5 s |  |
| return-new-agent | ok; 112620 records, 0 late, 96.3% partial, 85.6% needlessly; worst delay 25.6 s |  |
| rolling | ok; 17926 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.7 s |  |
| set-timeouts | ok; 121904 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 21.6 s |  |
| silent-faults | ok; 109970 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 22.3 s |  |
| sink-empty-restart | ok; 20832 records, 4789 late, 0.0% partial, 0.0% needlessly; worst delay 53.7 s |  |
| sink-unmounted | ok; 20832 records, 780 late, 0.0% partial, 0.0% needlessly; worst delay 33.2 s |  |
| site-20 | ok; 40879 records, 0 late, 17.2% partial, 11.5% needlessly; worst delay 25.5 s |  |
| site-away | ok; 41037 records, 0 late, 94.5% partial, 78.4% needlessly; worst delay 25.7 s |  |
| sitelink | ok; 21317 records, 0 late, 8.1% partial, 5.4% needlessly; worst delay 25.5 s |  |
| stall-20-kill | ok; 18660 records, 0 late, 21.9% partial, 14.1% needlessly; worst delay 26.9 s |  |
| stall-4 | ok; 17926 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 21.0 s |  |
| sums | ok; 99065 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 19.7 s |  |
| swap-disks | ok; 17926 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 19.5 s |  |
| tap-admin | ok; 123599 records, 0 late, 99.5% partial, 90.1% needlessly; worst delay 19.9 s |  |
| tap-narrowdown | ok; 8543 records, 0 late, 3.5% partial, 3.5% needlessly; worst delay 25.4 s |  |
| tap-rst | ok; 8592 records, 0 late, 7.6% partial, 6.4% needlessly; worst delay 25.5 s |  |
| tight-burst | ok; 2268039 records, 0 late, 56.5% partial, 0.0% needlessly; worst delay 19.1 s |  |
| voter-down-restart | ok; 20832 records, 5207 late, 0.0% partial, 0.0% needlessly; worst delay 54.7 s |  |
| voters-pending | ok; 39711 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.6 s |  |
| wild | ok; 62431 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 26.7 s |  |

### Further runs

| Run | Result | Judgement |
|---|---|---|
| c-overflow | no verdict | Harness: this seed's traffic fits the 6 MiB buffer (all 2,619,069 counted), so there was no spool to read. See c-overflow3, with 3 MiB |
| c-overflow3 | ok |  |
| c-refused3 | ok |  |
| c-scale | ok |  |
| c-sizes | ok |  |
| c-up3 | FAILED ['P4'] | Harness: my check took `after_gap` records for whole. All 49 that differ continue an earlier attempt, as that mark says. All else held |
| c-up5 | FAILED ['P4'] | Harness: the same, 44 of 44. All else held |
| c-upctl | FAILED ['P4'] | control without an upgrade; Harness: the same (65), and 144 that end `idle` since another tap ran on |
| c-upgrade3 | no verdict | Harness: a wrong tap name; redone as c-up3 |
| c-upgrade3_5 | no verdict | Harness: the same; redone as c-up5 |
| c-upgrade3_files | ok |  |
| drain-two | ok; 12666 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 19.2 s |  |
| rc2_-0.1 | ok; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s |  |
| rc2_-3 | FAILED; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s | Product: a retired node runs on |
| rc2_0.01 | FAILED; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s | Product: a retired node runs on |
| rc2_0.05 | ok; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s |  |
| rc2_0.1 | ok; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s |  |
| rc2_0.2 | FAILED; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s | Product: a retired node runs on |
| rc2_9 | ok; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s |  |
| retcut-follower-0.01 | ok; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s |  |
| retcut-follower-0.1 | FAILED; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s | Product: a retired node runs on |
| retcut-leader-0.1 | FAILED; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s | Harness: `retire-node` was refused, so the node rightly ran on |
| seal-0.00005 | FAILED; 6282 records, 132 late, 51.1% partial, 18.5% needlessly; worst delay 39.8 s | Product: paused as it seals |
| seal-0.0001 | FAILED; 6282 records, 132 late, 51.1% partial, 18.5% needlessly; worst delay 39.9 s | Product: paused as it seals |
| seal-0.00015 | ok; 6280 records, 0 late, 51.0% partial, 18.5% needlessly; worst delay 25.4 s |  |
| seal-0.0002 | ok; 6280 records, 0 late, 51.0% partial, 18.5% needlessly; worst delay 25.5 s |  |
| seal-0.0003 | ok; 6280 records, 0 late, 51.0% partial, 18.5% needlessly; worst delay 25.5 s |  |
| seal-0.0005 | ok; 6280 records, 0 late, 51.0% partial, 18.5% needlessly; worst delay 25.5 s |  |
| seal-0.5 | ok; 6280 records, 0 late, 51.0% partial, 18.5% needlessly; worst delay 25.4 s |  |
| set-lag | FAILED; 20943 records, 407 late, 46.1% partial, 16.8% needlessly; worst delay 40.5 s | Product: paused as it seals |
| sl-0-leader | ok; 6431 records, 0 late, 50.8% partial, 18.4% needlessly; worst delay 25.4 s |  |
| sl-0-none | FAILED; 6431 records, 150 late, 50.8% partial, 18.4% needlessly; worst delay 39.7 s | Product: paused as it seals |
| sl-0-none,default | ok; 5687 records, 0 late, 26.6% partial, 16.1% needlessly; worst delay 25.4 s |  |
| sl-0.0003-none | ok; 6427 records, 0 late, 51.1% partial, 18.7% needlessly; worst delay 25.4 s |  |
| sl-0.001-none | ok; 6427 records, 0 late, 51.1% partial, 18.7% needlessly; worst delay 25.5 s |  |
| sl-1-leader | ok; 6429 records, 0 late, 50.9% partial, 18.5% needlessly; worst delay 26.3 s |  |
| x-cutall | ok; 9440 records, 1202 late, 46.4% partial, 14.5% needlessly; worst delay 41.3 s | late by a known issue, which the harness waives; the count is exact |

### An agent paused as it seals a batch

| Run | Result | Judgement |
|---|---|---|
| seal-0.00003 | FAILED; 6279 records, 132 late, 51.0% partial, 18.5% needlessly; worst delay 40.5 s | Product: paused as it seals |
| seal-0.00005 | FAILED; 6279 records, 132 late, 51.0% partial, 18.5% needlessly; worst delay 40.5 s | Product: paused as it seals |
| seal-0.00008 | ok; 6280 records, 0 late, 51.0% partial, 18.5% needlessly; worst delay 25.4 s |  |
| seal-0.0001 | ok; 6278 records, 0 late, 51.3% partial, 18.8% needlessly; worst delay 25.5 s |  |

### On 0.3.0, to compare

| Run | Result | Judgement |
|---|---|---|
| rc2_-0.1 | ok; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s |  |
| rc2_-3 | FAILED; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s | Product: a retired node runs on |
| rc2_0.01 | ok; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s |  |
| rc2_0.05 | ok; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s |  |
| rc2_0.1 | FAILED; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s | Product: a retired node runs on |
| rc2_0.2 | FAILED; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.4 s | Product: a retired node runs on |
| rc2_9 | ok; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s |  |
| retcut-follower-0.01 | ok; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s |  |
| retcut-follower-0.1 | ok; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.3 s |  |
| retcut-leader-0.1 | FAILED; 3483 records, 0 late, 0.0% partial, 0.0% needlessly; worst delay 18.2 s | Harness: `retire-node` was refused, so the node rightly ran on |

### Earlier finds

| Run | Result | Judgement |
|---|---|---|
| reboot-22005 | FAILED; 2987 records, 0 late, 39.8% partial, 25.2% needlessly; worst delay 29.8 s | Product, known: replaced voter |
| typo 2 1 | passed | |
| backdate 1 | passed | |
