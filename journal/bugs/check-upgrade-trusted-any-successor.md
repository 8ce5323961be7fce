# `check-upgrade` said safe for a new agent that could never take over

**Found by.** A tester, a model that wrote none of the code.

**How it showed.** One tap's file had the nodes' former addresses, or another `batch`. `stop-nodes` said `safe`, and 45 s later the tap was missing, with a gap of 44 to 46 s.

**Cause.** A successor's note said only what it holds.

**Fix.** The note also names the nodes that answer it, and its fixed settings. The check wants one running node among them, and the settings of the nodes' file, which `--config` gives.
An earlier release's status has only `shards`. So without that option, the other two are compared among the notes, which misses a mistake that all taps share.

**Left.** A node of another release ends the handshake before it looks at certificates, so a successor's bad credentials still show only after the restart.

**Test.** `nodes_may_stop_only_if_every_new_agent_could_take_over`.

**Cost.** One more option in the procedure.
