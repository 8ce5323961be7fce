# A proxy that kept source ports passed for the agent's host

**Found by** the fixer of [resets](reset-taken-for-a-dead-agent.md), as that fix's limit.

**How it showed.** A proxy that keeps each link's source port closed all of a running agent's links for 10 s. The tap was given up on after 3.1 s, and 180 of 387 packets were refused.
The same rule made the cluster wait 23.9 s for an agent that was killed behind a NAT that changes ports.

**Cause.** The port stood for the question that matters: does the TCP connection end at the agent's host? A proxy can keep it, and a NAT can change it.

**Fix.** Callers send with a hop limit of 200, which no system uses. Routers and NATs count it down, and a proxy sends its own packets with 64, 128 or 255.
A link is direct if its handshake arrived with 160 to 200 (`net/src/direct.rs`). The message with the port is gone.

| On real processes | 0.4.0 | Now |
|---|---|---|
| that proxy is down for 10 s | 180 refused | none |
| SIGKILL behind that NAT | given up on after 23.9 s | 3.3 s |
| SIGKILL on a direct link | | 3.2 s |

**Rejected on paper.**

| | Why |
|---|---|
| Compare the address too | A transparent proxy keeps that as well, and every NAT would cost the long wait. |
| Compare TCP timestamps | Their offset follows from the addresses on one kernel, and hardened hosts turn them off. |
| A second process that reports the agent's death | It dies with the agent's container or process group. |

**Cost.** A path that rewrites hop limits, or has over 40 routers, counts as a proxy, so a killed agent is waited for there. A proxy that is set to copy the hop limit would pass for the host.

## Still open: a killed agent behind a proxy
The node reads a heartbeat, then the proxy's close, then nothing. It reads exactly that if the proxy has stopped and the agent runs. A killed process sends nothing, and the proxy
has no key to speak for it. One case asks to go on after 3 s, and the other to refuse nothing for `max-lag`. So no rule serves both, and we keep the packets.
Records are on time either way. `an_agent_that_is_killed_behind_a_proxy_is_gone_as_soon_as_any_other` is expected to fail.

**Tests.** `direct::a_link_through_a_proxy_is_not_direct_…` and `direct::a_link_is_direct_though_…` in `crates/net`. They use the new call, so it was the runs above that failed on the old code.
