# A leap in capture time had all dormant connections written in one commit

**Found by** an independent tester of the core.

**How it showed.** A second replay began 40 s after the first had ended, and was quiet at first. All three nodes took 242 to 251 MiB at once, with a
budget of 192.

**Cause.** A leap makes the old deltas needless, so each shard's next one repeats all its dormant connections. The worker estimated that rightly, but
took itself for full only if it had also seen a packet or a record.

**Fix.** It is full whenever its output has reached the budget and any shard has something to commit.

**A slip.** The first form dropped the limit for [a smaller node](small-node-among-large.md) from the same line. No test noticed, but a tester of the fix did. That limit has since been removed.

**Cost.** A few more commits after such a leap.

**Tests.** `deltas_that_fill_the_output_budget_are_committed_though_no_packet_came` failed before. The tester's script passes.
