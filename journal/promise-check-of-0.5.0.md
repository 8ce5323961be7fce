# The 69 promises on 0.5.0, and on the release that it mends

Independent testers, both models, repeated the [check](promise-check.md#method) with new seeds. They added a delay line between sites, slow resolvers, planted
panics and long outages of the sink.

## Before: 894241f, which is 0.4.0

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
