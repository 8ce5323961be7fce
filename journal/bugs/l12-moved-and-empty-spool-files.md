# L12: packets went to a removed spool file, and a full disk left empty ones

**How it showed.** After a spool file was copied away and removed, later packets went to the unlinked file, and were reported as spooled. On a full disk each failed write left
an empty file, several a second, and one such file made `analyze DIR` refuse all good spools.

**Cause.** The agent trusted its open file. After an error it dropped the file as it was, and made a new one.

**Fix.** Before each write, and in each idle round, it checks that the name still leads to that file, with the length that it left. A failed write is cut off again, and a file
whose first entry fails is removed. `analyze` leaves out the empty files of earlier releases.

**Not taken.** Writing under a hidden name and renaming would also protect a file that is copied while it grows. But a killed agent's packets would then be in a file that nobody looks for.
One file for each write would make tens of thousands a day. A file's access time would show a reader, but not on a disk that is mounted `noatime`.

**A second look.** Packets that were added between `mv`'s copy and its removal were still lost. The agent now watches each file with inotify, and adds nothing to one that anybody has
opened. If that happens during a write, the entry is taken back and goes to a new file. A new file is hidden until it has its first entry.

**Cost.** Two `stat` calls for each write, and one inotify queue for each process. Without one, each write makes a file. A copy that begins during a write may hold that entry too, or
part of it. `analyze` counts it once, and names a torn one. Readers on other hosts needed [a further fix](spool-read-over-nfs.md).

**Tests.** `packets_that_come_while_a_file_is_moved_…`, `an_entry_that_a_reader_may_have_missed_…`, `a_file_that_was_removed_moved_or_emptied_is_not_written_again` and `a_write_that_fails_leaves_no_empty_file_and_no_torn_entry` in `crates/agent`.
