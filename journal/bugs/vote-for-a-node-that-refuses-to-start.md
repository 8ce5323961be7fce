# A new voter that refused to start had been given its vote

**Found by** an independent tester of the operator's tools.

**How it showed.** A voter was added on a host whose sink was not mounted, or whose file had another `batch`. It exited with the right message, and a cluster of one node stopped until it was mended.
With three voters of which one was dead, all then needed `--force-vote`. Up to 7,516 records were late.

**Cause.** A node checks its file and its sink once it has the log. The leader gave it its vote at that same moment.

**Fix.** A node gets a vote only while it is `up`, which it asks for after those checks.

**Not covered.** A node whose sink is away at its start boots without the check. If that sink later proves to be a wrong one, it exits as any voter can fail.

**Cost.** A new voter counts one commit later.

**Test.** `an_added_voter_that_refuses_to_start_…` in `crates/cli` fails with the old program.
