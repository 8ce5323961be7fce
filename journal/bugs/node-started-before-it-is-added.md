# A node that was started before `add-node` had answered exited

**Seen.** The check of the promises started a new node while a cut held its `add-node` up for 7 s. As the command succeeded, the node exited with "not a member, or is retired". Nothing was lost.

**Cause.** A node began its work once it had every command from before its own start, and looked for its name then. The command that added it came later in the log.

**Fix.** It also waits until the cluster state names it. A retired node is named, and exits as before.

**Test.** `a_node_that_starts_before_it_is_added_waits_for_that` in `crates/node`. The race was not provoked again with real processes.
