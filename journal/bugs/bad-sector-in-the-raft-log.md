# One unreadable sector kept a node down

**Found by** an independent tester of the core.

**How it showed.** With a read error (EIO) in `raft/raft.log` or in the file `cluster`, a node exited at every start. With wrong bytes in the same
files it rejoined.

**Cause.** Both readers passed on every error but a missing file. Only the pack files took EIO for damage, which is how disks and file systems with
checksums report it.

**Fix.** All three share one test for that, `is_damage`. The log keeps what was read before the error, and counts as damaged, so the node votes only
once it has caught up. The copy that is kept as `raft.log.damaged` may end at the error.

**What that broke.** A tester of the fix gave the only voter read errors for 3 s at its start. It then waited for good on a sound disk, where 0.5.0 had exited and been restarted.
So a node whose log was unreadable still exits, after 5 s, unless other nodes can make up for it or `--force-vote` is given.

**Cost.** A read error that would have passed by itself now has the log rebuilt from the other voters.

**Tests.** `a_log_that_the_disk_cannot_read_is_damaged_and_is_replaced` and `an_owners_name_that_the_disk_cannot_read_is_written_again` failed before.
The tester's script now passes for both files.
`a_node_that_cannot_read_its_log_rejoins_if_others_have_it_and_otherwise_fails` failed with the first form of the fix.
