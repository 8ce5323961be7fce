# The 69 promises on 0.5.0

**The build** is 940fecf, release 0.5.0, unchanged. The product then changed in two places: [the new bug below](bugs/restart-in-a-stall-after-a-give-up.md) was fixed, and
[a busy pipe's allowance](bugs/quiet-pipe-has-less-than-max-lag.md) removed. Independent testers, all models, made this check and that of 0.4.0 below.

## Method

Every node runs as its own process, and is killed, paused, cut off, or given an old or empty disk under load, with new seeds.
A history records what the taps sent and were told, what `status` and `report` answered, and when each file appeared.
Its records are held against a fault-free run of the same build. Names with `c-` are checks of commands, files and single faults.

## Results

**In 97 histories, none of 624 M acknowledged packets was lost or doubled.** In four, agents were killed, and the sink also holds some packets that had no answer, as is allowed.
No whole record differed from the fault-free one. The two chaos histories have no such reference, and only their sums are judged.

The standing check has 100 runs, of which 95 passed. Further runs traced the failures, and added sizes, accuracy and the upgrade from 0.4.0. The checker caught 13 of 14
doctored outputs; the other needs a truth file that these histories lack. It excuses late records while the sink or most voters are away, under changed timeouts, and in a few histories that judge only the data.

| Failed | What happened | Judgement |
|---|---|---|
| mix-gaps | 491 records late, up to 40.5 s | The product, **new** |
| narrow-leader | 91 records late, up to 31.1 s | Known: `a_leader_on_a_narrow_link_goes_in_time` |
| wan-p12 | With round trips of 290 ms, answers took up to 8.9 s after a leader's death. No record was late | Known: `taps_are_answered_within_4_s` |
| c-voters | Four of five voters stay stopped | Known: `four_of_five_voters_go_on` |
| unequal | A node of 96 MiB took 115, and 104 in a rerun. On 0.4.0 it took 108 | Known: `a_small_node_has_room`. That is up to a fifth, where the README says a tenth |

**The new bug.** If a tap has once been given up on, and a node restarts while that tap later stalls, the node exports nothing early. Its records take up to 40.7 s with
default settings, and 36.6 s if the stall lasts 20 s. Nothing is lost. It showed in 8 of 8 shorter runs, and in 2 of 2 on 0.4.0. Eight runs without the restart, or without the earlier give-up, had none late.
The likely cause, from reading: `note_pass` takes the old `given_up_us` for a pass at the restart, and `delay_since_us` then counts every record's age from there.
It takes two faults at once, but the README says that the defaults keep the deadline in that case.

## Verdicts

A test is named by the beginning of its name. A known bug counts against a promise even where all runs held.

| Promise | Verdict | Evidence |
|---|---|---|
| P1 | broken by a known bug that was not rerun | `only_one_of_two_copies_of_the_only_voter`, `an_old_host_does_not_answer`, `a_node_that_returns_before_it_is_fenced`. No history lost or doubled a packet |
| P2 | broken by a known bug that was not rerun | `only_one_of_two_copies_of_the_only_voter`: both copies commit. No record came twice in any history |
| P3 | broken in these runs | New: a restart while a tap stalls, up to 40.7 s. Known: narrow-leader, 91 records, up to 31.1 s |
| P4 | broken by a known bug that was not rerun | The README's whole records that are wrong, such as `a_sparse_or_young_pipe` and `a_capture_that_starts_a_moment_late`. None differed in any history that judges it |
| P5 | held in these runs | tight-burst, dormant, chaos-tight, unequal |
| P6 | broken by a known bug that was not rerun | `a_replaced_process_stays_out_though_all_others_lose`, `a_node_that_has_not_heard_of_its_fencing`. cut-*, leader-sleeps, forget-all, wild and the mixes held |
| P7 | held in these runs | swap-disks, damage-wait-kill, mixes; owner-file, which 0.4.0 failed |
| P8 | held in these runs | site-20, site-away, sitelink |
| P9 | held in these runs | kill-all, power; dns-all, which 0.4.0 failed |
| P10 | held in these runs | c-second; c-timing: none short of copies after 13.6 and 14.1 s |
| P11 | held in these runs | c-copies |
| P12 | broken in these runs | Known: wan-p12, answers after up to 8.9 s. Without distance, fenced after 1.5 s |
| P13 | broken in these runs | Known: narrow-leader, whose stall held answers up for 13 s. A clean cut from the taps was fenced after 2.45 s |
| P14 | held in these runs | c-disks, one disk at a time |
| P15 | broken in these runs | Known: c-voters. Its other cases, c-three and c-four_idle held |
| P16 | held in these runs | panic-kill, panic-twice: a debugger makes one call of the unchanged program panic. Shards that froze had late records, all counted |
| P17 | held in these runs | hot, files-killed; restore equals `analyze` in every column through 61 kills |
| P18 | held in these runs | no-fault 18.4 s, agent-dies-with-node 21.3 s, dies-kill 26.9 s |
| P19 | held in these runs | A reader every 4 s in the mixes. Only finished minutes are judged, so short delays, as in the late runs of P3, can pass unseen |
| P20 | broken by a known bug that was not rerun | `a_pipe_that_stalls_within_max_lag`. stall-4, stall-20-kill, tap-rst, tap-narrowdown and wan-cut held |
| P21 | broken by a known bug that was not rerun | `an_agent_that_is_killed_behind_a_proxy`, `a_narrow_link_shows_as_lag_though`. c-health held: 24.9 s and 3.2 s |
| P22 | broken by a known bug that was not rerun | `a_restart_of_all_nodes_just_after_a_give_up`. Exact in mix-gaps (491) and narrow-leader (91); clock-restart, which 0.4.0 failed, held. Records within a second of the deadline are not judged |
| P23 | held in these runs | down-45, kill-all, lossy, crash loops |
| P24 | broken by a known bug that was not rerun | `early_records_that_prove_to_be_one`; probably also the run of P54. silent-faults and c-truth held |
| P25 | held in these runs | c-agents, mix-gaps |
| P26 | broken by a known bug that was not rerun | `a_live_frames_drop_count`. c-interface and c-overflow held |
| P27 | broken by a known bug that was not rerun | A tap is named that was not missing: `a_tap_that_the_route_leaves`, `short_connections_that_cease`. c-missing, c-agents and mix-gaps held |
| P28 | held in these runs | c-truth, hot, hostile |
| P29 | broken by a known bug that was not rerun | `a_dsack_of_some_retransmissions`: a wrong count in place of a null. Sightings and bytes were exact in c-truth and c-scale |
| P30 | broken in these runs | Known: unequal, 115 and 104 MiB of 96. With equal budgets every node kept its own, down to 80 MiB. `analyze` was not measured |
| P31 | broken by a known bug that was not rerun | `a_flood_of_two_packets`. tight-burst held: 1.27 M evicted, none established |
| P32 | held in these runs | dormant and tight-burst, through the check of P4 |
| P33 | held in these runs | c-sizes, the guide's first row only: 186 of 288 MiB; c-files |
| P34 | held in these runs | c-spread |
| P35 | held in these runs | Every sample of `status` |
| P36 | held in these runs | The spools' sums in every history; c-agents, c-overflow |
| P37 | held in these runs | files-killed, c-upgrade_files |
| P38 | held in these runs | agents-twice, return-new-agent |
| P39 | held in these runs | c-files |
| P40 | held in these runs | c-agents |
| P41 | broken by a known bug that was not rerun | A replaced process that runs on: `a_replaced_process_stays_out_though_all_others_lose`. mix-admin and outage-replace held |
| P42 | broken by a known bug that was not rerun | `the_drained_one_of_two_nodes`. c-voters' drain and the mixes held |
| P43 | held in these runs | rolling. But see the new bug, if a tap stalls meanwhile |
| P44 | held in these runs | admin-repeat, leader-sleeps |
| P45 | broken by a known bug that was not rerun | `a_retirement_holds_from_its_order`, `a_retirement_is_not_dated_back`. c-agents and tap-admin held |
| P46 | held in these runs | set-timeouts; chaos-set, by its sums |
| P47 | held in these runs | c-security |
| P48 | broken by a known bug that was not rerun | `a_slow_clock_behind_a_sparse_pipe`. clock-tap, clock-node-kill, clock-stall and clock-restart held |
| P49 | held in these runs | c-reset |
| P50 | held in these runs | Every history; publish-kill, power |
| P51 | held in these runs | outbox-stale, outbox-fresh, sink-full, outage-replace; backlog-quick, which 0.4.0 failed, sent 5,476 files in 13 s |
| P52 | broken by a known bug that was not rerun | `nor_is_a_bare_mount_point`. sink-unmounted and sink-empty-restart held |
| P53 | held in these runs | c-files; a reader through the mixes |
| P54 | broken in these runs | Known: in hostile the reports have 4 connections fewer than the records have first pieces, which the harness waives. Packets add up in every history |
| P55 | held in these runs | c-missing |
| P56 | held in these runs | c-links, with written TCP |
| P57 | held in these runs | c-truth, in DuckDB and ClickHouse, on a sink at rest |
| P58 | held in these runs | c-health |
| P59 | held in these runs | c-security; no bad frame from a real peer |
| P60 | held in these runs | c-security |
| P61 | held in these runs | c-security, every history |
| P62 | held in these runs | c-files |
| P63 | held in these runs | From 0.1.0, 0209a84 and 0.4.0, killed under load, with live and file taps |
| P64 | held in these runs | c-security, c-files; the agents were of 0.1.0 and 0209a84 |
| P65 | held in these runs | c-files |
| P66 | held in these runs | c-files |
| P67 | held in these runs | c-files |
| P68 | not checked | Not at its size. At a thousandth (21 nodes, 140 taps, a burst, the leader killed) 690,971 of 690,971 connections were exact, and none late |
| P69 | held in these runs | 102 of 6,570 wrong, 1.6%, on fresh real TCP of one seed. The scorer of 0.4.0 gives the same totals on these captures |

## Counts

| Verdict | Promises |
|---|--:|
| Held in these runs | 45 |
| Broken in these runs | 6 |
| Broken by a known bug that was not rerun | 17 |
| Not checked | 1 |
| All | 69 |

## Before: 894241f, which is 0.4.0

This check added a delay line between sites, slow resolvers, planted panics and long outages of the sink.
57 held, 11 were broken and one was not checked. "Held" means in these runs: of the known bugs, only that of four of five voters was rerun. No history that
finished lost or doubled an acknowledged packet, or had a whole record that was wrong.

| Promise | Verdict | Evidence |
|---|---|---|
| P1 | held | every finished history; the runs that [flood of reports](bugs/flood-of-reports-after-a-sink-outage.md) stopped could not be judged |
| P2 | held | every finished history |
| P3 | broken | [head start](bugs/head-start-after-a-slow-upload.md), [distant catching up](bugs/distant-nodes-catch-up-late.md), [slow look-up](bugs/slow-name-look-up.md), [distant failover](bugs/failover-between-distant-sites.md), [flood of reports](bugs/flood-of-reports-after-a-sink-outage.md) |
| P4 | held | no whole record differed from the fault-free run |
| P5 | held | tight-burst, dormant, chaos-tight, unequal |
| P6 | held | mixes, cut-*, wan-*, far-*, forget-* (data) |
| P7 | broken | [owner file](bugs/damaged-owner-file.md) (no rejoin; data held) |
| P8 | held | site-20, site-away, sitelink, wan-cut (data) |
| P9 | broken | [slow look-up](bugs/slow-name-look-up.md) (host names only); kill-all and power (1 and 3 nodes) held |
| P10 | held | c-second, c-timing |
| P11 | held | c-copies |
| P12 | broken | [distant failover](bugs/failover-between-distant-sites.md), [slow look-up](bugs/slow-name-look-up.md); held up to 150 ms round trip |
| P13 | held | fence-times, cut-*; but [distant failover](bugs/failover-between-distant-sites.md) fences healthy nodes |
| P14 | held | c-disks |
| P15 | broken | README's four of five (c-voters, c-four_idle); [flood of reports](bugs/flood-of-reports-after-a-sink-outage.md) |
| P16 | held | panic, panic-kill, panic-twice: gdb makes one call of the unchanged binary panic. One shard stops, also frozen; no whole record wrong; resume works through failovers. A frozen shard's records are late |
| P17 | held | hot, files-killed; restore: mutated real TCP through 73 and 81 kills equals `analyze` in every column |
| P18 | broken | [distant failover](bugs/failover-between-distant-sites.md) (no room for a failover at 290 ms); no-fault held |
| P19 | broken | [head start](bugs/head-start-after-a-slow-upload.md), [slow look-up](bugs/slow-name-look-up.md) |
| P20 | held | stalls, tap-rst, tap-narrowdown, wan-cut |
| P21 | held | c-health, dies-kill, mix-gaps |
| P22 | broken | [wrong clock at a restart](bugs/two-seeds-that-fail.md) |
| P23 | held | mixes, lossy, wan-kill |
| P24 | held | silent-faults, c-truth |
| P25 | held | c-agents, mix-gaps |
| P26 | held | c-interface, c-overflow |
| P27 | held | c-missing, mix-gaps |
| P28 | held | c-truth, hostile |
| P29 | held | c-truth |
| P30 | broken | [flood of reports](bugs/flood-of-reports-after-a-sink-outage.md), [small node](bugs/small-node-among-large.md) |
| P31 | held | tight-burst |
| P32 | held | dormant, tight-burst |
| P33 | held | c-sizes (first row) |
| P34 | held | c-spread |
| P35 | held | every status sample |
| P36 | held | spool sums, c-overflow |
| P37 | held | files-killed |
| P38 | held | agents-twice |
| P39 | held | c-files |
| P40 | held | c-agents |
| P41 | held | mix-admin, outage-replace. wan-admin's late records came of restarts ([distant failover](bugs/failover-between-distant-sites.md)) |
| P42 | held | mixes |
| P43 | held | rolling; at 280 ms only just (29.8 s) |
| P44 | held | admin-repeat, leader-sleeps |
| P45 | held | tap-admin |
| P46 | held | set-timeouts, chaos-set |
| P47 | held | c-security |
| P48 | broken | [wrong clock at a restart](bugs/two-seeds-that-fail.md); records held under steps |
| P49 | held | c-reset |
| P50 | held | every history |
| P51 | broken | [flood of reports](bugs/flood-of-reports-after-a-sink-outage.md); short outages and sink-full held |
| P52 | held | sink-unmounted |
| P53 | held | c-files |
| P54 | held | every history, restore |
| P55 | held | c-missing |
| P56 | held | c-links |
| P57 | held | c-truth |
| P58 | held | c-health; in [flood of reports](bugs/flood-of-reports-after-a-sink-outage.md) `status` mostly gives no answer |
| P59 | held | c-security |
| P60 | held | c-security |
| P61 | held | c-security |
| P62 | held | c-files |
| P63 | held | c-upgrade* |
| P64 | held | c-security, c-files |
| P65 | held | c-files |
| P66 | held | c-files |
| P67 | held | c-files |
| P68 | not checked | at its size. Held at a thousandth (c-scale: 21 nodes, 140 taps, burst, leader killed) and a hundredth (c-sizes). A tenth (c-tenth) overloaded 6 cores: 708 M packets exact and memory kept, but 89 s late |
| P69 | held | 78 of 6,676 wrong (1.2%) on fresh real TCP; one seed |
