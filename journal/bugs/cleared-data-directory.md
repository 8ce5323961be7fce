# A data directory that was cleared under a running node was only half mended

**Found by** a tester, a model that wrote none of the code.

**How it showed.** All files of a quiet node were removed. It wrote its log and pieces anew, and `status` said `restart safe`. At its next start it exited, and asked for `--adopt-data`. Nothing was lost.

**Cause.** The mending of `raft/` and `pieces/` left out the note that says whose they are. An empty directory needs none, but a full one does.

**Fix.** The disk's test writes the note anew if it is missing or damaged. The tester's script passes on a development build.

**Test.** `a_node_whose_owners_note_is_removed_writes_it_anew`.
