# A sink that was restored from a backup read as whole after `move-sink`

**Found by** a tester, a model that wrote none of the code.

**How it showed.** All nodes were stopped, the sink was restored from a backup 40 s old, and `admin move-sink` accepted it. `records` and `report` then had 4,001 of 5,718 records, and exited with 0.

**Cause.** Only the list of each node's last files names commits that are missing before a restart. Nodes use it to notice an older copy, so `move-sink` cleared it, for readers too.

**Fix.** A move only tells nodes to stop looking for those files. Readers still miss them, unless they are older than all that the sink has. With the tester's script both commands now name the files, and exit with 1.

Another tester, also a model, showed that this named only the hole's last minute. A minute with 0 of 2,470 records still had status 0.
Readers now also seek the last files that lie after their range. If one is missing with the commit before it, the hole reaches back to the last earlier minute that has any records.
A table that is filled from such a sink is still marked only for the last minute.

**Cost.** One request for each last file after a reader's range, up to 32 for each node.

**Tests.** `readers_are_told_of_last_files_after_a_move_although_nodes_no_longer_look_for_them`, `readers_of_any_time_in_a_hole_that_ends_with_a_nodes_last_commit_are_told_of_it`.
