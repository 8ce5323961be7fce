# The 69 promises on 0.6.0

**The build** is ab95dbe4, release 0.6.0, unchanged. Independent testers, all models, made this check and the earlier ones below.

## Method

The method and the checker are those of [the check of 0.5.0](promise-check-of-0.5.0.md), with new seeds in most random runs. Every node runs as its own process, and is killed, paused, cut off,
or given an old or empty disk under load. A history records what the taps sent and were told, what `status` and `report` answered, and when each file appeared.
Its records are held against a fault-free run of the same build. Names with `c-` are checks of commands, files and single faults.
The runs shared a machine of 32 cores with each other and with CI. Its load was 18 to 48 when sampled, reruns aside.

The checker excuses late records while the sink or most voters are away, under changed timeouts, in a frozen shard, and in a few histories that judge only the data.

## Results

**Of 120 runs, 116 passed, and none showed a new bug. In 83 histories, none of 577 M acknowledged packets was lost or doubled.** In three, agents were killed, and the sink also holds some packets
that had no answer, as is allowed. No whole record differed from the fault-free one. The two chaos histories have no such reference, and only their sums are judged.

| Failed | What happened | Judgement |
|---|---|---|
| c-voters, c-four_idle | Four of five voters stay stopped | Known: `four_of_five_voters_go_on` |
| wan-p12 | With round trips of 290 ms, answers took up to 11.8 s after a leader's death, and 10.5 s in a rerun on cores of its own. No record was late | Known: `taps_are_answered_within_4_s` |
| c-scale | 2 of 691,033 records were partial, where the check allows none. All were exact, and none late | The harness. The seed reuses a port 50 ms after a close, with a first number inside the earlier connection's, so both are `ambiguous`, as P28 asks. One node with no fault marks the same two, also on 0.5.0. Another seed passed, with none of 691,317 partial |

Two of the histories that judge only the data had late records. In mix-gray 332 took up to 30.4 s; they came due at the end of a sink outage of 12 s, and `status` counted them all. A rerun had none late, at 29.1 s.
In chaos-tight 40,230 took up to 30.4 s, and `status` counted none. `idle-timeout` was 45 s for part of their wait; they were not traced further.

## Verdicts

| Verdict | Promises |
|---|--:|
| Held in these runs | 44 |
| Broken in these runs | 3 |
| Broken by a known bug that was not rerun | 21 |
| Not checked | 1 |

A test is named by the beginning of its name. A known bug counts against a promise even where all runs held. Which promise it breaks is the tester's reading.

| Promise | Verdict | Evidence |
|---|---|---|
| P1 | broken by a known bug that was not rerun | `only_one_of_two_copies_of_the_only_voter`, `a_lone_voters_old_disk_does_not_go_on`. No history lost or doubled a packet |
| P2 | broken by a known bug that was not rerun | `only_one_of_two_copies_of_the_only_voter`. No record came twice in a history that judges it |
| P3 | broken by a known bug that was not rerun | `two_split_votes_may_come`, `a_nodes_links_may_all_go_dead`. Late only in the excused runs. narrow-leader, a known bug, passed this time, at 27.3 s |
| P4 | broken by a known bug that was not rerun | The README's whole records that are wrong, such as `a_sparse_or_young_pipe`. None differed in a history that judges it |
| P5 | held in these runs | tight-burst, dormant, unequal, gz |
| P6 | broken by a known bug that was not rerun | `a_replaced_process_stays_out_though_all_others_lose`, `a_node_that_has_not_heard_of_its_fencing`. cut-*, leader-sleeps, forget-all, wild and the mixes held |
| P7 | broken by a known bug that was not rerun | `a_lone_voters_old_disk_does_not_go_on`. swap-disks, damage-wait-kill, owner-file and eio held |
| P8 | held in these runs | site-20, site-away, sitelink |
| P9 | held in these runs | kill-all, power, dns-all |
| P10 | held in these runs | c-second, repair; c-timing: none short of copies after 13.7 and 14.1 s |
| P11 | broken by a known bug that was not rerun | `a_holder_that_has_been_paused_for_long`: `abandon` gives up a copy that still exists. c-copies held |
| P12 | broken in these runs | Known: wan-p12. Without distance a dead node was down after 1.7 and 1.8 s, and fence-times held |
| P13 | broken by a known bug that was not rerun | `a_node_that_does_not_hear_a_tap_that_is_given_up`, `a_leader_on_a_narrow_link_goes_in_time`. cut-* and mtu-leader held |
| P14 | held in these runs | c-disks, repair |
| P15 | broken in these runs | Known: c-voters, c-four_idle. c-three held |
| P16 | held in these runs | panic-kill, panic-twice |
| P17 | held in these runs | restore, through 66 kills; files-killed, order, dz |
| P18 | held in these runs | no-fault 18.3 s, agent-dies-with-node 21.4 s, dies-kill 26.2 s |
| P19 | held in these runs | A reader through the mixes. Only finished minutes are judged |
| P20 | broken by a known bug that was not rerun | `a_pipe_that_stalls_within_max_lag`, `a_tap_that_is_paused_while_it_judges_a_silence`. stall-4, stall-20-kill, tap-rst, tap-narrowdown and wan-cut held |
| P21 | broken by a known bug that was not rerun | `an_agent_that_is_killed_behind_a_proxy`, `a_narrow_link_shows_as_lag_though`. c-health held |
| P22 | broken by a known bug that was not rerun | `a_restart_after_two_waits`. `status` had the checker's count in eleven runs with late records, and 3,509 of 3,511 in backlog-quick, within the checker's tolerance. In chaos-tight it is not judged: 0 of 40,230 |
| P23 | held in these runs | down-45, kill-all, lossy, the crash loops |
| P24 | broken by a known bug that was not rerun | `early_records_that_prove_to_be_one`; probably also the run of P54. silent-faults and c-truth held |
| P25 | held in these runs | c-agents, mix-gaps1 |
| P26 | broken by a known bug that was not rerun | `a_live_frames_drop_count`. c-interface and c-overflow held |
| P27 | broken by a known bug that was not rerun | `a_tap_that_the_route_leaves`, `short_connections_that_cease`. c-missing, c-agents and mix-gaps1 held |
| P28 | held in these runs | c-truth, hot, hostile |
| P29 | broken by a known bug that was not rerun | `a_dsack_of_some_retransmissions`. Sightings and bytes were exact in c-truth and c-scale |
| P30 | broken by a known bug that was not rerun | `a_small_node_does_not_load_a_shard`, `a_small_node_has_room_for_a_commit`. unequal took 93 of 96 MiB, leap 140 of 192 and hang 71 of 160. `analyze` was not measured |
| P31 | broken by a known bug that was not rerun | `a_flood_of_two_packets`. tight-burst held |
| P32 | held in these runs | dormant, tight-burst, gz |
| P33 | held in these runs | c-sizes, the guide's first row only: 184 of 288 MiB; c-files |
| P34 | held in these runs | c-spread |
| P35 | held in these runs | Every sample of `status` |
| P36 | held in these runs | The spools' sums in the histories; c-agents, c-overflow |
| P37 | held in these runs | files-killed, c-upgrade_files |
| P38 | held in these runs | agents-twice, return-new-agent |
| P39 | held in these runs | c-files |
| P40 | held in these runs | c-agents |
| P41 | broken by a known bug that was not rerun | `a_replaced_process_stays_out_though_all_others_lose`. mix-admin, outage-replace and same-address held |
| P42 | broken by a known bug that was not rerun | `the_drained_one_of_two_nodes`. c-voters' drain and the mixes held |
| P43 | held in these runs | rolling |
| P44 | held in these runs | admin-repeat, leader-sleeps |
| P45 | held in these runs | c-agents, tap-admin |
| P46 | held in these runs | set-timeouts; chaos-set, by its sums |
| P47 | held in these runs | c-security |
| P48 | broken by a known bug that was not rerun | `a_slow_clock_behind_a_sparse_pipe`. clock-* and mix-new held |
| P49 | held in these runs | c-reset |
| P50 | held in these runs | Every history; publish-kill, power |
| P51 | held in these runs | outbox-*, sink-full, outage-replace, backlog-quick, stuck |
| P52 | broken by a known bug that was not rerun | `nor_is_a_bare_mount_point`. sink-unmounted and sink-empty-restart held |
| P53 | held in these runs | c-files; a reader through the mixes |
| P54 | broken in these runs | In hostile the reports have 16 connections fewer than the records have first pieces. The harness waives that, as `early_records_that_prove_to_be_one`; the 16 were not traced. Packets add up |
| P55 | held in these runs | c-missing |
| P56 | held in these runs | c-links, with written TCP |
| P57 | held in these runs | c-truth, in DuckDB and ClickHouse, on a sink at rest |
| P58 | held in these runs | c-health |
| P59 | held in these runs | c-security; no bad frame from a real peer |
| P60 | held in these runs | c-security |
| P61 | held in these runs | c-security, the histories |
| P62 | held in these runs | c-files |
| P63 | held in these runs | From 0.1.0, 0209a84, 0.4.0 and 0.5.0, with live and file taps |
| P64 | held in these runs | c-security, c-files; the agents were of 0.1.0 and 0209a84 |
| P65 | held in these runs | c-files |
| P66 | held in these runs | c-files |
| P67 | held in these runs | c-files |
| P68 | not checked | Not at its size. At a thousandth (21 nodes, 140 taps, a burst, the leader killed) 691,033 of 691,033 connections were exact, and none late |
| P69 | held in these runs | 85 of 6,081 wrong, 1.4%, on fresh real TCP of one seed, with the scorer built from this commit |

## Before: 0bfbd74, which is 0.5.0

The same runs, and more, were made on the released 0.5.0 earlier that day, at a load of 50 to 165. In 100 histories, none of 635 M acknowledged packets was lost or doubled.
56 promises held in the runs, 12 were broken and one was not checked. A known bug that the runs did not show still broke 18 of the 56.
Known bugs showed for P12, P15, P30 and P54. Seven bugs were new, and the script of each passes on 0.6.0:

| Bug | Broke | Script | On 0.5.0 | On 0.6.0 |
|---|---|---|---|---|
| [A leap in capture time](bugs/leap-in-time-passes-the-budget.md) | P30 | leap | Up to 256 of 192 MiB | 140 MiB |
| [One node's writes to the sink hang](bugs/writes-to-a-dead-mount.md) | P30 | hang | 264 of 160 MiB | 71 MiB |
| [Writes that never return](bugs/writes-to-a-dead-mount.md) | P3, P51 | stuck | Nothing published until restarts | The outbox empties |
| [A full disk is chosen for new copies](bugs/full-disk-chosen-for-new-copies.md) | P10, P14 | repair | 17 pieces stay short of copies | None |
| [A read error in the Raft log](bugs/bad-sector-in-the-raft-log.md) | P7 | eio | The node exits | It rejoins |
| [The order of declared taps](bugs/order-of-declared-taps.md) | P17 | order | Records differ from those of `analyze` | Equal |
| [An eviction on the same ports](bugs/rivals-of-an-evicted-connection.md) | P5, P32 | gz | 2 whole records wrong | None |

The hangs come from a preloaded library, and the read error from `strace`. No real NFS was tried.

In between, 82 of the first 85 runs passed on 1c4263fa: c-voters and narrow-leader (80 records late, up to 30.5 s) showed known bugs, and c-files showed that
[`records` did not miss a removed file](bugs/empty-folders-after-expiry.md) (P53), which 0fa2a6c3 fixed.

## Every run

**Commands.** Passed: c-agents, c-copies, c-disks, c-files, c-health, c-interface, c-links, c-missing, c-overflow, c-reset, c-second, c-security, c-sizes, c-spread, c-three, c-timing, c-truth,
c-upgrade1, c-upgrade2, c-upgrade4, c-upgrade5, c-upgrade_files, c-upgrade4_files, c-upgrade5_files. Failed: c-four_idle, c-scale, c-voters.

**Scripts.** All passed: dz, eio, gz, hang, leap, order, repair, stuck.

**Histories.** files-killed and restore compare whole sinks, and passed. The others passed unless marked; the late records of those that passed are excused.

| Run | Records | Late | Worst, s | Run | Records | Late | Worst, s |
|---|--:|--:|--:|---|--:|--:|--:|
| admin-repeat | 20,829 | 0 | 18.5 | mtu-leader | 12,614 | 0 | 22.4 |
| agent-dies-with-node | 20,530 | 0 | 21.4 | narrow-leader | 12,614 | 0 | 27.3 |
| agents-twice | 20,806 | 0 | 18.7 | no-fault | 17,978 | 0 | 18.3 |
| backlog-quick | 7,255 | 3,511 | 136.8 | once-missing | 3,413 | 0 | 25.5 |
| chaos-set | 86,261 | 0 | 18.4 | outage-replace | 30,042 | 17,685 | 141.4 |
| chaos-tight | 1,676,073 | 40,230 | 30.4 | outbox-fresh | 354,723 | 191,801 | 89.0 |
| clock-node-kill | 2,039 | 0 | 19.3 | outbox-stale | 354,723 | 191,801 | 89.5 |
| clock-restart | 17,559 | 0 | 18.7 | owner-file | 17,559 | 0 | 18.3 |
| clock-stall | 9,734 | 0 | 25.5 | panic-kill | 17,536 | 0 | 18.5 |
| clock-tap | 1,984 | 0 | 18.8 | panic-twice | 18,022 | 1,254 | 52.1 |
| crash-loop-leader | 39,630 | 0 | 19.7 | pause-loop-leader | 39,630 | 0 | 19.4 |
| cut-all-but-leader | 39,630 | 0 | 19.6 | power | 19,314 | 0 | 20.0 |
| cut-calls-to-leader | 39,630 | 0 | 19.7 | publish-kill | 39,630 | 0 | 20.1 |
| cut-joiner | 39,630 | 0 | 24.3 | restart-loop | 12,614 | 0 | 18.3 |
| cut-tap-from-site | 39,630 | 0 | 19.6 | return-new-agent | 112,970 | 0 | 25.7 |
| cut-two-of-three-sites | 39,791 | 0 | 26.3 | rolling | 17,978 | 0 | 18.4 |
| damage-wait-kill | 17,978 | 0 | 19.7 | same-address | 2,237 | 0 | 19.8 |
| dies-kill | 19,612 | 0 | 26.2 | set-timeouts | 121,787 | 0 | 21.3 |
| dns-all | 15,096 | 0 | 25.7 | silent-faults | 110,011 | 0 | 21.5 |
| dormant | 3,624,835 | 0 | 19.9 | sink-empty-restart | 20,853 | 4,888 | 54.3 |
| down-45 | 20,853 | 6,732 | 63.4 | sink-full | 12,555 | 2,255 | 45.6 |
| extreme | 8,076 | 0 | 21.0 | sink-unmounted | 20,853 | 793 | 33.9 |
| fence-times | 39,630 | 0 | 19.6 | site-20 | 40,596 | 0 | 25.5 |
| forget-all | 19,327 | 0 | 23.0 | site-away | 38,289 | 0 | 25.5 |
| fuzz1 | 16,749 | 0 | 26.1 | sitelink | 21,465 | 0 | 25.9 |
| fuzz2 | 21,750 | 0 | 17.2 | small | 2,752 | 0 | 20.5 |
| head-start | 15,096 | 0 | 21.3 | stall-20-kill | 18,908 | 0 | 25.5 |
| hostile | 49,275 | 0 | 26.8 | stall-4 | 17,978 | 0 | 21.1 |
| hot | 11,140 | 0 | 21.4 | sums | 99,427 | 0 | 19.9 |
| kill-all | 17,978 | 0 | 20.6 | swap-disks | 17,978 | 0 | 19.4 |
| late-uncounted | 20,853 | 11,131 | 85.0 | tap-admin | 123,897 | 0 | 19.8 |
| leader-sleeps | 39,630 | 0 | 18.3 | tap-narrowdown | 8,564 | 0 | 25.3 |
| long-stall | 21,059 | 0 | 25.5 | tap-rst | 8,597 | 0 | 25.4 |
| lossy | 21,899 | 0 | 23.9 | tight-burst | 2,268,099 | 0 | 19.1 |
| mix-admin | 52,706 | 0 | 21.2 | unequal | 7,517,557 | 0 | 19.6 |
| mix-gaps1 | 76,141 | 0 | 26.4 | voter-down-restart | 20,853 | 4,749 | 53.7 |
| mix-gray | 36,746 | 332 | 30.4 | voters-pending | 39,630 | 0 | 18.3 |
| mix-new, 3 nodes | 27,891 | 0 | 26.1 | wan-cut | 18,427 | 0 | 28.6 |
| mix-new, 5 nodes | 27,156 | 0 | 26.3 | wan-mix | 43,467 | 0 | 25.8 |
| mix2 | 73,810 | 0 | 28.2 | wan-p12 **failed** | 31,916 | 0 | 29.7 |
| mix3n | 57,212 | 0 | 23.7 | wild | 62,384 | 0 | 26.9 |
| mix4 | 57,212 | 0 | 26.5 |  |  |  |  |
