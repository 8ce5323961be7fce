# A file could be acknowledged in a folder that was not durable

**How it showed.** Only from reading. No power cut was made.

**Cause.** `make_folder` synced a parent only if it had made the folder itself. Nodes write into each minute's new folder at the same moment,
so one could finish its file and take it off the outbox while the folder's maker had not synced yet, or had died first.

**Fix.** Every parent is synced, whoever made the folder.

**Cost.** Four or five more `fsync`s of directories for each file. Nearly all find nothing to write.

**Test.** `a_folder_that_another_writer_has_made_is_synced_all_the_same`.
