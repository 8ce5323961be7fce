# `abandon` threw away what a starting node held

**Found by** an independent tester of the operator's tools, from the code.

**How it showed.** Both holders of six files were down. One was started again, and had yet to join when `abandon` came. The files were given up.

**Cause.** A holder counted as down unless it sent reports, and a node sends none until it has joined. Other nodes do copy from such a holder, but only after a while, and only if they are active.

**Fix.** Before it proposes `abandon`, the leader calls every holder that is down. If one answers under its certificate, the command is refused, and names it.

**Not covered.** A process that is paused, or is still opening its data directory, answers no call, like one that is off. `status` shows the data as lost until the holder has joined.

**Cost.** `abandon` waits for a call's time limit if a holder's host is silent. A holder that can never join has to be stopped first.

**Test.** `nothing_is_abandoned_that_a_node_holds_which_runs_but_has_not_joined` in `crates/cli` was seen to fail first.
