# Restarting the pipe agent of a standby link made it missing for good

**Found by** an independent tester of the fixes. The fix for [darkness and restarts](darkness-and-restarts.md) caused it.

**How it showed.** A link carried only an ARP every 2 s. After a restart of its agent the tap stayed `missing`, and every record in the cluster was partial.

**Cause.** Regular frames of any kind marked the tap as busy. But the next agent waits for a frame that cannot be its own host's, and ARP can.
A pipe that was stuck told the nodes that it was dark, with the same result.

**Fix.** Only a busy tap leaves the mark. A stuck pipe counts as dark only if its last 5 s had a frame that shows the mirror to work.

**Cost.** A stuck pipe that carried only control frames has its gap and its warning, but is not `missing` in `status`.
The new agent of a pipe that was regular, but neither busy nor stuck, takes a silence for a quiet link, as in 0.3.0.

**Test.** `live::a_pipe_with_only_arp_…` in `crates/cli`.
