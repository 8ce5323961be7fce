# Readers did not notice that `connections/` or `summaries/` alone was unmounted

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A search of the bare mount point gave no rows, with status 0.

**Cause.** A reader's pin checked only that the two folders exist.

**Fix.** It holds their devices and inodes. If `connections/` is empty from the start although there are summaries, a note says so. That is no error, since an operator may have deleted all records.

**Test.** `a_reader_notices_that_one_of_the_two_folders_is_unmounted`.
