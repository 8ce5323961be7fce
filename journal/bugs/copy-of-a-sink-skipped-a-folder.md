# Copying the old sink after a move could skip a folder

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** One run lacked 1,760 of 21,026 records after moves of the sink, which it had copied with `cp -an`.

**Cause.** Probably a race for a folder. With `mkdir` delayed by `strace`, and the folder made meanwhile as a node would, `cp` copied none of its three files, and exited with 1. That run itself was not repeated.

**Fix.** The manual gives `rsync` commands, to be repeated until they succeed. In the same experiment `rsync` copied all three. Readers now also [miss whole commits](commit-with-no-file-left.md).

**Test.** `readers_miss_a_commit_whose_files_are_all_gone`. No test runs the manual's commands.
