# `records` called expired files missing if their folders were left

**Found by** an independent tester of the operator's tools.

**How it showed.** Record files were deleted by age with `find`, and the summaries were kept longer, as the manual advises. `records` then exited with
1.

**Cause.** What is older than the oldest record file counts as expired, but the oldest folder was taken for it.

**Fix.** `records` passes over empty folders. Reports were not affected, and do not.

**Cost.** One listing for each empty folder before the oldest file, in every run of `records`. With 29 days of them, a tester of the fix measured 5 s in place of 0.05 s, once.

**Tests.** `record_files_that_expire_may_leave_their_folders_behind` failed before. The tester's script passes.
