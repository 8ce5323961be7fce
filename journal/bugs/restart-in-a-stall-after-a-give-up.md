# A node that restarted in a stall exported nothing early, if that tap had once been given up on

**Found by** the check of the promises. 0.4.0 has it too.

**How it showed.** With the default settings, a tap was paused for 20 s and a node restarted meanwhile. 60 of that node's records were late, by up to
7 s. Without an earlier give-up none was.

**Cause.** For a tap that it had not heard, the new process took the old give-up for where the tap stood, and noted that as passed at its start. No
later record could then seem older than the process.

**Fix.** A give-up or a start that all shards have left behind says nothing of a tap that has not been heard.

**Cost.** None.

**Tests.** `a_node_that_restarts_in_a_stall_exports_early_though_that_tap_was_once_given_up_on` failed before the fix.
