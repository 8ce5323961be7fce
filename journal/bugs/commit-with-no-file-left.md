# Readers did not miss a commit whose files were all gone

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** The manual admitted it: with a commit's record file and summaries removed, `report` and `records` were short, and exited with 0.

**Cause.** Only a commit's own files showed each other. A hole in the sequence numbers shows nothing, since a commit may have no files.

**Fix** (`crates/export/src/commit_name.rs`, `crates/sink/src/chains.rs`). A name ends in the sequence number and minute of the latest earlier commit with records, in that node's epoch.
The audit joins the names into chains, and each chain's loose end is a missing commit, unless it may have expired or be on its way.

**Cost.** About 14 bytes in each name, and one more listing for a range that has an end.

**Left.** Nothing names an epoch's last commit. That would take a field in the cluster state, and was not tried.

**Tests.** `readers_miss_a_commit_whose_files_are_all_gone`, `in_any_order_just_the_commits_before_a_hole_are_unseen`.
