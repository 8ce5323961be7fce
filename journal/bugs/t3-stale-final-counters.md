# T3 and W12: a finished tap's counters stayed stale

**How it showed.** `monitoring::summed_metrics_…` failed 1 run of 12 on overloaded cores: `status` kept a finished tap's books with packets pending.

**Cause.** An agent that had its last answer slept for 400 ms, in the hope that a heartbeat would leave meanwhile. If it was not
scheduled in that time, none did.

**Fix.** The agent sends every node one last heartbeat, closes its side of the link, and waits until the node has closed the other. A node does that
only after it has read everything. The wait ends after the link's timeout of 5 s.

**Not taken.** Making a heartbeat due before the sleep narrows the race, and leaves it.

**Cost.** An agent exits about 400 ms sooner, or up to 5 s later if a node hangs. A node that is out of reach at that moment keeps older books.

**Test.** `a_tap_that_leaves_sends_every_node_its_last_counters_…` in `crates/protocol`.
