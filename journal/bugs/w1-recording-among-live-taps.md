# W1: a recording ended a live tap, or halted the cluster

**How it showed.** An old capture that was fed under a live tap's name had its packets refused. But it threw the agent out and finished the tap with no gap, so
987 whole records were wrong. Interrupted, it was waited for without limit, and healthy taps overflowed.

**Cause.** Any feed could take over any tap, and a recorded one is never given up on.

**Fix.** A new command, `Admit`, keeps the two kinds apart in the cluster state. A recording is void while any live tap is unfinished, and its agent is told to use
`analyze`. In the other order, a live feed ends every recording that the shards still wait for, as if its input had broken off. `Register` stays, for old logs.
`replay` checks before it declares a tap, since a declared tap that is then turned away would be missing from every later record. It also refuses,
even with `--live`, the name of a tap whose agent is running. An interrupted recording says that the cluster waits for it, and `status` names it as silent.

**Cost.** A cluster that has had live taps takes recordings only once those are retired.

**A second look.** That check needed `admin.pem`, and an agent that was heard at that moment. Otherwise `replay --live` still took the tap over and finished it. A replay's
feed id now begins with a mark of 24 bits, and the nodes refuse it a tap whose unfinished live feed has none. A field in the cluster state would have needed a migration. A replay
can still take over from a replay, but not from one of an earlier release. It can also still feed and finish a tap that no agent has ever fed.

**Tests.** `a_recording_is_turned_away_from_a_live_cluster_…` with real processes, two in `state/tests.rs`, and the simulator's `Mixed` check on every seed.
