# A power cut could take whole spool files

**Found by.** A tester, a model that wrote none of the code.

**How it showed.** On a FUSE disk that keeps no more than POSIX requires, a tap's host lost power 16 s after it had spooled. All of its over 20 files were gone.

**Cause.** A file's content was synced, but not the folder that names it.

**Fix.** The folder is synced after each new file, and so is the parent of each folder that the agent makes.

**Test.** `a_spools_name_and_its_new_folders_are_synced`.

**Cost.** One more sync for each spool file.
