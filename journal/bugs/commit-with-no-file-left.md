# Readers did not miss a commit whose files were all gone

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** The manual admitted it: with a commit's record file and summaries removed, `report` and `records` were short, and exited with 0.

**Cause.** Only a commit's own files showed each other. A hole in the sequence numbers shows nothing, since a commit may have no files.

**Fix** (`crates/export/src/commit_name.rs`, `crates/sink/src/chains.rs`). A name ends in the sequence number and minute of the latest earlier commit with records, in that node's epoch.
The audit joins the names into chains, and each chain's loose end is a missing commit, unless it may have expired or be on its way.

**Cost.** About 14 bytes in each name, and one more listing for a range that has an end.

No file names an epoch's last commit. So the cluster state keeps the last published record file of each node's latest 32 epochs, and the leader lists them in [its statement](../stated-progress.md).
A move of the sink and `reset-time` empty the list, since the operator may then leave files behind on purpose.

**Tests.** `readers_miss_a_nodes_last_commit_whose_files_are_all_gone`, which was an expected failure, `readers_miss_a_commit_whose_files_are_all_gone`, `in_any_order_just_the_commits_before_a_hole_are_unseen`.
