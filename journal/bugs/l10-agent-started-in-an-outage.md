# L10: an agent that started while the cluster was down held nothing

**How it showed.** Of 2 M packets sent before the first node started, half were lost in the kernel's ring. Buffer and spool stayed empty.

**Cause.** The capture waited for the cluster's clock, because a watermark that a wrong clock has set cannot be taken back.

**Fix.** That is only true once a node knows the watermark. So the agent captures at once by its host's clock, and its buffer is *provisional*: it fills and overflows to the
spool as ever, but sends no slice and no watermark. `Guess` keeps the range of the host clock's offsets. If the cluster's clock agrees with all of it, the buffer is released.
Otherwise, or if the host's clock steps by over `max-skew`, all goes to the spool and the feed starts over from time zero. The check runs when a node is heard, and not in the
capture's thread, since a pipe may have ended by then.

**Cost.** A host whose clock is set right during the outage has the packets from before the step in its spool, and not in records. `--generate --live` and `replay --live`
still wait for the cluster, since their traffic can be made again.

**Tests.** `an_agent_that_starts_while_the_cluster_is_down_…` with real processes. In `crates/protocol`: `provisional_batches_reach_no_node_…`, `a_guard_that_starts_over_…` and `a_guess_holds_…`.
