# A single voter that was given a stale log blamed the network

**Found by** an independent tester of the operator's tools.

**How it showed.** The only voter's disk was lost. As the manual said, it was given another node's `raft.log`, but a third node had more. The voter waited for good, and asked whether the voters could reach it.

**Cause.** It is right to wait, since going on would lose commits. But only a leader sends entries, and there can be none. The manual named no condition.

**Fix.** The voter names the node with the most committed entries and says what to do, in its log, in `/health` and to `status`. The manual says to keep the other nodes running, which is how the voter finds out.

**Not done.** The voter does not fetch the log itself. That would be a second way of replication, for a repair that is done by hand anyway.

**Cost.** None.

**Test.** `a_lone_voter_that_was_given_a_stale_log_names_the_node_with_a_fresher_one` in `crates/consensus` fails without the fix.
