# `status` took a late file for one on time, after a hung sync

**Found by** an independent tester of the fixes.

**How it showed.** The sink's `fsync` hung for 22 s, and the nodes died before they had reported those uploads. `status` counted 889 late records
where at least 942 were.

**Cause.** A repeated upload is dated by the file's time, which was when its bytes were written, before the sync and the rename. 0.4.0 brought this.

**Fix.** The file's time is set to the store's present after the rename.

**Cost.** One more system call for each file.

**Tests.** `a_file_is_dated_by_when_it_appeared_and_not_by_when_its_writing_began` failed before the fix.
