# `records` called expired files missing if their folders were left

**Found by** an independent tester of the operator's tools.

**How it showed.** Record files were deleted by age with `find`, and the summaries were kept longer, as the manual advises. `records` then exited with
1.

**Cause.** What is older than the oldest record file counts as expired, but the oldest folder was taken for it.

**Fix.** For `records`, the files of the empty folders at the oldest end have expired if their summaries are over a day old. Reports were not affected.

**A first form** asked for no age. The check of the promises then removed the only record file of a new sink, and `records` no longer missed it.

**Cost.** One listing for each empty folder before the oldest file, in every run of `records`. With 29 days of them, a tester of the fix measured 5 s in place of 0.05 s, once.

**Tests.** `record_files_that_expire_may_leave_their_folders_behind` failed before. The tester's script passes.
