# A node that was started before `add-node` had answered exited

**Seen.** The check of the promises started a new node while a cut held its `add-node` up for 7 s. As the command succeeded, the node exited with "not a member, or is retired". Nothing was lost.

A soak met it again with an `add-node` of 0.6 s, for a fourth voter. Another voter was killed at that moment, and [could not rejoin](h11-voters-that-stay-out.md) without the one
that had exited. Nothing started that one again, so the cluster had no leader for the six minutes until the run was stopped.

**Cause.** A node began its work once it had every command from before its own start, and looked for its name then. The command that added it came later in the log.

**Fix.** It also waits until the cluster state names it. A retired node is named, and exits as before.

**Test.** `a_node_that_starts_before_it_is_added_waits_for_that` in `crates/node`. The race is rare, so runs with real processes do not prove the fix.
