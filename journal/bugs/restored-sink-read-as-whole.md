# A sink that was restored from a backup read as whole after `move-sink`

**Found by** a tester, a model that wrote none of the code.

**How it showed.** All nodes were stopped, the sink was restored from a backup 40 s old, and `admin move-sink` accepted it. `records` and `report` then had 4,001 of 5,718 records, and exited with 0.

**Cause.** Only the list of each node's last files names commits that are missing before a restart. Nodes use it to notice an older copy, so `move-sink` cleared it, for readers too.

**Fix.** A move only tells nodes to stop looking for those files. Readers still miss them, unless they are older than all that the sink has. With the tester's script both commands now name the files, and exit with 1.

A range that lies within the hole and ends over a minute before its last file [still passes](../../docs/sink.md), as it does for any lost run of commits.

**Test.** `readers_are_told_of_last_files_after_a_move_although_nodes_no_longer_look_for_them`.
