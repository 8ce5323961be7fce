# L12: packets went to a removed spool file, and a full disk left empty ones

**How it showed.** After a spool file was copied away and removed, later packets went to the unlinked file, and were reported as spooled. On a full disk each failed write left
an empty file, several a second, and one such file made `analyze DIR` refuse all good spools.

**Cause.** The agent trusted its open file. After an error it dropped the file as it was, and made a new one.

**Fix.** Before each write, and in each idle round, it checks that the name still leads to that file, with the length that it left. A failed write is cut off again, and a file
whose first entry fails is removed. `analyze` leaves out the empty files of earlier releases.

**Not taken.** Writing under a hidden name and renaming would also protect a file that is copied while it grows. But a killed agent's packets would then be in a file that nobody looks for.
The manual says to rename a file before copying it.

**Cost.** Two `stat` calls for each write.

**Tests.** `a_file_that_was_removed_moved_or_emptied_is_not_written_again` and `a_write_that_fails_leaves_no_empty_file_and_no_torn_entry` in `crates/agent`.
