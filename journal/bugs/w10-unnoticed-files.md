# W10: a lost file, a copied roll-up and two non-sinks went unnoticed

| Seen | Cause | Fix |
|---|---|---|
| Once summaries were removed as the manual allows, a lost record file was not named. | The audit asked for the removed summary's age, and took "not found" for a file that had just expired. | It asks for the age of the roll-up that holds the summary. |
| A roll-up that was copied to another minute made 5,366 connections of 3,338. | Only commits' files carried their path. | Roll-ups of format 3 do too. An older one is placed by the times of its health samples. |
| `verify --equals` called the parents of two different sinks equal. | It did not check that they were sinks. | It opens them as `records` does. |

**Left.** An older roll-up of `analyze` has no samples, so a report still counts a copy of it. `records` names its commits.

**Cost.** About 50 bytes for each roll-up.

**Tests.** `a_missing_record_file_is_noticed_when_only_a_roll_up_names_its_commit` and `a_roll_up_in_another_minute_is_named_and_not_counted`
in `crates/report/tests/report/wholeness.rs`; `an_empty_folder_is_no_sink_…` in `crates/cli/tests/cluster/sink.rs`. The first passed
without the fix until its commit was named as a node names one, since only those have their age asked.
