# A node that was retired while it was cut off never exited

**Found by** the last check of the promises. 0.3.0 does the same.

**How it showed.** A drained node was cut from the others and retired. It still ran 28 s after the cut had healed, and logged only that it had no leader. Nothing was lost.

**Cause.** A node ran until its own copy of the state said that it is retired. Once it has left the Raft group, nobody sends it that entry.

**Fix.** A node that has been in the group and hears no leader asks the voters every 2 s. If the freshest log has a committed group without it, it exits. One that is started
in that state exits with the error that other retired nodes give.

**Cost.** Those questions, while there is no leader.

**Tests.** `a_node_that_was_removed_while_it_was_cut_off_finds_out` in `crates/consensus`. It uses the new call, so it cannot run on the old code. The check's own history now passes.
`a_node_that_never_gets_the_entry_that_retires_it_…` in `crates/cli` was seen to fail without the call in a running node, and without that in a starting one.
