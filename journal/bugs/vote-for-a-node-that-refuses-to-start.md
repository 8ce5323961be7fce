# A new voter that refused to start had been given its vote

**Found by** an independent tester of the operator's tools.

**How it showed.** A voter was added on a host whose sink was not mounted, or whose file had another `batch`. It exited with the right message, and a cluster of one node stopped until it was mended.
With three voters of which one was dead, all then needed `--force-vote`. Up to 7,516 records were late.

**Cause.** A node checks its file and its sink once it has the log. The leader gave it its vote at that same moment.

**Fix.** A node gets a vote only while it is `up`, which it asks for after those checks.

**Not a bug.** A node whose sink is away at its start boots without the check, and gets its vote. It then runs, votes and holds copies like any other, and publishes nothing. If that sink later proves
to be a wrong one, it exits and says why. That is the failure of one node: no packet is lost, and three voters or more go on. Two voters stop at any failure, as the manual says.
Holding the vote back would break a promise instead: a dead voter could not be replaced during an outage of the sink.
`a_node_that_starts_in_an_outage_publishes_nothing_under_its_wrong_prefix` tests the late check.

**Cost.** A new voter counts one commit later.

**Test.** `an_added_voter_with_a_wrong_sink_…` in `crates/cli` fails with the old program.
