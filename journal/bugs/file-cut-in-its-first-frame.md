# A rotation's file that was cut before its first frame ended left no gap

**Found by** an independent tester of the clients and connectors.

**How it showed.** The third of five files was cut to 60 bytes. The command failed, but 6 of 30 records were whole and `one_way`.

**Cause.** A file without a frame has no time and is read last. Its counter was there, so none seemed to be missing.

**Fix.** Such a file is a gap between the two files whose names enclose its own. The tap's end still counts as broken too.

**A hole in the fix.** An independent tester of the fixes found that a file of 0 bytes was left out of its folder before it could be placed. It is now a gap too,
if its name has the rotation's pattern. It still does not fail the command.

**Test.** `gaps::a_file_that_is_cut_before_…` in `crates/analyze`.
