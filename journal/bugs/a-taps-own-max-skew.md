# An agent went by its own `max-skew`

**Found by.** A tester, a model that wrote none of the code.

**How it showed.** A pipe's clock was 2 s behind. The manual advised raising `max-skew`, which only the tap's file allowed. With 3 s there and 250 ms in the cluster, the tap was `live`,
and 104 of 3,100 whole records had a server RTT that was null or 2 s too high.

**Cause.** Nodes compared an agent's `shards` and `batch` with the cluster's, but not its `max-skew`. So it vouched for timestamps that the analysis does not allow for.

**Fix.** The hello carries it, and another value turns the agent away. A successor learns that while its predecessor still runs. The advice is gone.

**Test.** `an_agent_with_another_max_skew_is_turned_away`.

**Cost.** A tap whose file differs has to be corrected before the upgrade. A cluster that is founded with 3 s was not tried.
