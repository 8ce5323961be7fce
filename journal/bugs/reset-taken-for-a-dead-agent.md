# A tap that was cut off by resets was taken for dead

**Found by** an independent tester of the core.

**How it showed.** A firewall rejected a running agent's packets with TCP resets for 10 s. Its taps were given up on after 3 s, about 25,700 packets were refused,
and 97% of the records were partial. A proxy that restarted did the same. Dropping the packets instead lost nothing.

**Cause.** Any link that ended within 3 s of a heartbeat meant a dead agent, however it ended. We had assumed that a cut is silent first.

**Fix.** Losing no packet comes before giving up soon, so only an end that the agent's host must have made counts (`node/src/tap_link.rs`):

- TLS's closing message, which a stopping agent sends and nothing on the way can forge; or
- a close without a reset, on a link that [no proxy has made](proxy-that-keeps-ports.md).

A dying process resets the links on which it has a message unread. So one link that it closed vouches for those (`controller/tap_monitor.rs`).

| For 10 s, or for good | Before | Now |
|---|---|---|
| A firewall rejects an agent, or a site | about 25,700 packets refused | none |
| A proxy is down | 14,722 refused | none |
| SIGKILL | | given up on after 3.5 s |
| SIGTERM behind a proxy | | 3.5 s |
| SIGKILL behind a proxy | | 24.9 s |

**What cannot be told apart.** A dead agent is waited for up to `max-lag` if it was killed behind a proxy, or if its host reset every link.
That is likelier with few nodes, and with an agent that is starved or has much memory to free.

**Not done.** A second link to each node, on which the node never writes, would always end without a reset. It would double the number of links.

**Cost.** Those longer waits. The wait does occur: of five kills of an agent in the fault test, on saturated cores, one was waited out
(`tap-then-leader-die-sooner`, 1 of 3 runs). No record was late, the worst took 28.3 s, and 35,811 were also marked `tap_behind`. We did not trace that run; presumably no surviving node had seen a close.

**Tests.** `only_the_orderly_close_of_a_direct_link_is_put_down_to_the_agents_host`, `a_tap_whose_link_is_ended_on_the_way_is_waited_for_until_max_lag` and
`links_that_were_reset_mean_a_dead_agent_only_if_it_closed_another`. The longer wait is shown by `an_agent_that_is_killed_behind_a_proxy_is_gone_as_soon_as_any_other`, which is expected to fail.

**A tester of the fixes** found the other half. An agent that heard nothing for 5 s closed its link itself, in order, and passed for dead: 18,487
packets were refused in 15 s of a narrow way back. An agent now resets a link that it gives up, at the cost of a second descriptor for each
(`a_link_that_is_given_up_ends_in_a_reset`).
