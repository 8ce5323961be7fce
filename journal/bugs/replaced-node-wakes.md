# A replaced node that woke kept its successor from having shards

**Found by** an independent tester of the operator's tools.

**How it showed.** A hung node was replaced under its name at another address. When the old process woke, the new one was fenced as "restarted twice
in a row", for as long as both ran.

**Cause.** Raft no longer reached the old process, so it went on reporting. Each change of process among the reports counted as a restart.

**Fix.** While one process reports, another's report with an older epoch is ignored. The epoch alone would not do, since a recovery from an older
state lowers it.

**Cost.** None measured. That the old process [still voted](replaced-voter-still-votes.md) was found later, and it now exits.

**Tests.** `a_replaced_process_that_wakes_is_no_restart_of_its_successor`, `a_lower_epoch_counts_after_a_recovery_from_an_older_state`.
