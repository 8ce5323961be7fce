# An agent that is paused as it seals a batch makes its records late (the count is fixed)

**Found by** the last check of the promises. Earlier checks saw it, and we wrongly put it all down to their harness.

**How it showed.** With a `max-lag` of 1 m, an agent was stopped for 40 s within 0.1 ms of sealing a batch. That batch's records were 40 s late, with no node
failing, and `status` counted 138 of 407. With the default `max-lag` none was late.

## The count
**Cause.** An agent that wakes first says that its watermark is before the unsent batch. A node took that for a narrow link's backlog, whose deadline waits,
unless the link had broken meanwhile. Whether a link outlasts the pause is a race.

**Fix.** A link that has carried nothing for 5 s counts as having been down. A narrow link is always carrying part of a message.
The simulator now counts all 55. Five runs of real processes on busy cores all missed the instant, so they show nothing.

**Cost.** A narrow link's backlog that also waits out such a silence counts from its sealing, so `status` errs towards late there.

## Still open: the records are late
The deadline runs from the sealing, and only the paused agent has the batch. A connection that only this tap sees, and that ends in the batch, is known to no node.
So its record comes after the pause, or its packets are refused within `max-lag`. Sending sooner or dating the seal later only moves the instant, since an agent can stop
between its links to two nodes. It is the choice of [a long cut](refused-within-max-lag.md), and the default `max-lag` rules it out.

**Tests,** in `tools/sim/src/sealing.rs`: `records_that_an_agent_holds_up_…` counted 0 of 55 on the old code. `a_pause_as_an_agent_seals_a_batch_keeps_the_deadline_with_a_long_max_lag`
is expected to fail. `but_not_for_an_agent_that_was_paused_…` in `crates/cluster` also failed on the old code.
