# A power cut soon after `init` emptied its files

**Found by** a tester, a model that wrote none of the code.

**How it showed.** On ext4, a power cut 18 s after `init` left `crosstap.toml` and every credential empty, so no node started.

**Cause.** Only the authority's file was synced.

**Fix.** Every file and folder is.

**Test.** `init_syncs_every_file_and_folder_that_a_start_needs`.
