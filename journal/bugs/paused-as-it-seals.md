# An agent that is paused as it seals a batch makes its records late (open)

**Found by** the last check of the promises. Earlier checks saw it, and we wrongly put it all down to their harness.

**How it showed.** With a `max-lag` of 1 m, an agent was stopped for 40 s within 0.1 ms of sealing a batch. That batch's records were 40 s late, with no node
failing, and `status` counted 138 of 407. With the default `max-lag` none was late.

**Cause.** Only the agent has the batch, and it is waited for, as in [a long cut](refused-within-max-lag.md). Why nodes count only some was not traced. Some may
take the unsent batch for a narrow link's backlog.

No fix was tried, and there is no test.
