# H9: a sink outage filled a smaller disk, and its node never started again

**Cause.** A node limited only its own files. It took others' second copies until its disk was full, and at its next start it had to write its Raft log
before it could learn what to delete.

**Fix.** No pack file is written that would leave less than a reserve free: 64 MiB and 64 KiB a shard, or a quarter of the disk if that is less.
Commits go around that disk as around any full one, and push back on the taps if no other has room.

**Cost.** That much of each disk, and a `statvfs` for each pack file. A disk that something else fills still has to be freed by hand.

**Test.** `no_write_takes_the_reserve`.
