# `status` counted too few late records after an agent was killed on a narrow link

**Found by** a model's [check under overload](../check-after-low-shards.md#faults-while-shards-are-deferred).

**How it showed.** `status` lacked at least 3.3% of the late records. In the simulator it counted 605 of at least 698. That takes a tap's own narrow link: filling the nodes' links did not show it there.

**Cause.** A tap tells when it sealed its batches only up to its watermark, which the link held back. The rest were dated by the next agent's first batch, or by the give-up.

**Fix.** Each heartbeat already says how far the tap has sealed. A batch up to there whose time was never told is dated by the usual lag, which errs towards late. Early exports go by the watermark, as before.

Nodes that restarted as the agent died forgot that heartbeat, and counted 708 of at least 768. So each delta now says how far all taps had sealed.

**Tests.** `running_nodes_count_the_late_records_of_a_killed_agents_backlog`, whose restart of 3 s failed without the fix. `all_late_records_are_counted_if_an_agent_is_killed_on_an_overloaded_link`
has the restart of the nodes. The run on real processes was not repeated, since its script was not kept, and no independent tester has tried the fix.

**Cost.** Six timestamps for each tap in a node's memory, and 8 bytes in each delta.
