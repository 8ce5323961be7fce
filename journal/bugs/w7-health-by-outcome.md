# W7: `/health/data` passed while data was lost or delayed

**How it showed.** It gave 200, and `status` nothing but `ready`, while nothing committed, while most of a tap's packets were dropped,
and while the sink was away.

**Cause.** It went by a list of known causes, and each of these was a cause that the list lacked. One entry, a full spool, also kept it
at 503 after the loss had ended.

**Fix.** Each node watches outcomes (`cluster/src/lateness/outcomes.rs`): a tap's refused and dropped packets and the evictions, for 10 s
after they last rose; how far commits trail the live taps, or for how long they have stood with recorded traffic waiting; and how long
each file has been in the outbox. `status` prints them as `WARNING`, and `status --json` as `warnings`, which the console shows. A full
spool is only a warning.

**What was turned down.** Measuring commits against the wall clock fails every replay of old traffic. Asking only whether commits move
passes a cluster that creeps, and asking whether the outbox shrinks passes a sink that takes some files and never the others.

The first version failed for a moment whenever live taps started after an idle time, which it counted as delay. Commits now trail by
no more than a live tap has been open.

**Tests.** `outcomes::tests` with a given clock, and `data_health_fails_while_files_wait_or_nothing_commits_and_passes_again`.
