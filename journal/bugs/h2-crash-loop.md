# H2: a node that crashed over and over kept its shards

**How it showed.** A node was restarted every 1.5 s, and records were 56 s late. It needs lives that are long enough to boot and
report, but too short to commit. On a later, faster machine the script passed without a fix, with ten timings: the node committed in some
lives, or was fenced for another symptom. The simulator hits that window with a slow disk, and has late records without the fix. In the fault test,
only `half-crash-loop-leader` fails without it, and only because the node keeps its shards.

**Cause.** Each process reported in time, and each boot took the shards back. Every symptom came from the node's own reports, which a restart
wipes. A leader that restarted quickly also took its office back.

**Fix.** `controller/progress.rs` goes by the committed positions alone: a node is fenced if one of its shards has stood still for 5 s since
most nodes passed it, while those went on. That also moves shards that a half-cut node cannot load. A full outbox and a shard with no
copy left are excused. Shared overload and a silent tap hold the typical position back too, and so fence nobody.

That rule must allow for loading a large state, and a node may commit a little in each life. So a node also loses its shards at its second
restart within 10 s. A leader that restarts stays out of elections for up to 3.2 s if the others can hold one.

**A first attempt** failed simulator seed 4501049. After a site cut, a moved shard lacked the cut taps' last seconds while the others went on
towards a late tap, and its healthy owner was fenced. A node is now excused while it misses a tap that has not been given up.
Listing every use of the rule in 1,500 seeds showed one more needless case: the clock ran on while a shard was lost, and `abandon` got its owner fenced.

**Considered and dropped.** Fencing a node that goes at under half the others' pace: a busy node looks the same, and shedding handles it.

**Cost.** A node that an operator restarts twice within 10 s has no shards for 13 s. A quick restart of the leader now costs an election.

**Tests.** `controller/tests.rs`, `tools/sim/src/half_working.rs`, `a_leader_that_crashes_over_and_over_is_replaced`, and the fault test's
`half-crash-loop-` scenarios.
