# A paused recording was taken over by the agent that waited its turn

**Found by** an independent tester of the fixes. The fix for [a tap that is fed again](refeed-after-an-announced-end.md) caused it.

**How it showed.** A tap's next agent was waiting, and the first was paused for 12 s. That ended it for good, and 560 of its 1,500 connections lost their
client side. 0.4.0 finished the file.

**Cause.** The tap counted as vacant as soon as one node had no link from its agent. A waking agent resets its links and makes new ones, and that moment was enough.

**Fix.** A node that has both agents connected tells the later one that it is queued, and that agent repeats it to every node (`ingest/succession.rs`).

| The earlier agent's link | A queued agent takes over | Any other |
|---|---|---|
| was closed by its host | at once | at once |
| was reset, or closed by a proxy | after `max-lag` | after 3 s |
| timed out, or this node never had one | never | after 3 s |

**Rejected on paper.** A time limit alone would end a recording in a long cut. If the nodes remembered who is queued, they would forget it in a restart,
and could not tell that a file's agent has been started again, since its feed is the same.

**Cost.** One more message, and a flag in each heartbeat. If the earlier agent's host dies, a queued agent waits until it is started again, and its log says so.
A firewall or a proxy that turns only the earlier agent away for over `max-lag` still passes for its death.

**Tests.** `node::succession::tests` in `crates/cluster`. They use the new message, and all five failed with the old rule put back.
