# L7: removing a day removed records of the next

**Seen.** Removing 1 January's folders, as the manual advised, removed all 5,988 records of 2 January from a sink of `analyze`.

**Cause.** A commit had one record file, which lay under its earliest minute.

**Fix.** Row groups are built for each UTC day, and a commit has a record file for each day. Released files cannot be split or moved,
since they carry their path. So the manual gives a command that names the earliest day with a file that reaches into a day to be kept.

Removing only the files that end in time was considered. The file that stays would then lack its summaries, and every command would name it.

**Cost.** One more file for each commit that has records on both sides of midnight, and a look-up in a map of one or two days for each
record or batch. Speed was not measured.

**Tests.** `removing_a_days_folders_leaves_the_next_day_whole`, and `the_manuals_command_names_the_earliest_day_…`, which runs the
manual's text, in `crates/report/tests/report/wholeness.rs`.
