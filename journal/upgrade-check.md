# Upgrading killed clusters of the released versions

Three nodes and three taps of ea96e91, and then of 0209a84, ran generated traffic with open connections and, for 0209a84, silent ones. The sink was moved away until
files waited in the outbox, and all nodes were killed. The new nodes were started on the same disks and killed four times, after 0.03 to 3 s, and then left to run.
File taps were killed and resumed. Live taps were stopped, and started again with a gap.

| at b578988 | packets committed before | in the end | records | partial | late |
|---|--:|--:|--:|--:|--:|
| ea96e91, files | 2,218,587 | 5,694,229 | 101,180 | 0 | 0 |
| 0209a84, files | 2,068,594 | 5,602,706 | 116,260 | 0 | 0 |
| ea96e91, live | 1,215,309 | 3,151,216 | 65,401 | 53,712 | 4,868 |
| 0209a84, live | 1,292,083 | 3,567,226 | 71,781 | 59,702 | 1,421 |

The live taps' sightings are exactly those that their agents were told had been counted, and `analyze` reads the old agents' spools. Records are late for the time
that the cluster was down.

In each run the sink's records and sightings equal the cluster's totals, and no record is there twice. `verify` passes, with `--gaps` for the live taps,
and reports have rows on both sides of the upgrade. An old agent and an old `status` are told to install the later release, and an old node stops at the Raft log's version.

An earlier round of the same runs, at 6b528b8, found two bugs: [`verify --gaps` failed sound records](bugs/verify-gaps-false-alarm.md), and
[a node of 0209a84 started on upgraded data](bugs/old-node-on-upgraded-data.md).
