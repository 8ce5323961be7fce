# An agent did not notice a reader of its spool on another host

**Found by** the fixer of [L12](l12-moved-and-empty-spool-files.md), as that fix's limit.

**How it showed.** An agent adds to its newest spool file until inotify says that someone has opened it. inotify does not hear of another host's reader.
So what was added between that host's copy and its removal of the file was lost. With a FUSE mount in place of NFS, 0.4.0 kept 70 of 80 dropped packets. Now it keeps all.

**Fix.** A file is added to only on a file system that is known to be this host's alone, such as ext4 or XFS. On any other, each batch is a file of its own, which is whole when it appears.
A read counts like an open, since this host's own NFS server reports its reads, but not always an open.

**Rejected on paper.** A lock, because `cp`, `mv` and `rsync` take none.

**Cost.** On NFS, SMB, FUSE and unknown file systems there is a file and two lines of log for each batch that is lost. So that this stays cheap,
the directory is now listed only when the room that is known does not suffice. Real NFS was not tried.

**What it broke.** `analyze` held every spool open, so 25,000 such files ended in "Too many open files", as an independent tester of the fix found. It now opens a file
for each batch that it reads. A file that is removed meanwhile is a fault and a gap. `spools::spools_are_not_all_held_open` in `crates/analyze` failed on the old code.

**Tests.** `open_watch::tests` in `crates/agent`. Both failed on the old code.
