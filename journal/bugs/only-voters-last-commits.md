# The only voter's old disk lost acknowledged commits

**Found by** earlier tests, and listed as beyond cure. An outside check by a model that wrote none of the code showed that [the proof](../last-rows.md#no-observer-can-tell) did not stand. The fix is a model's too.

**How it showed.** In a cluster of two, the voter acknowledged a commit that only its own log had. On an older disk it then went on without it.

**Cause.** Raft commits on the only voter's disk. The proof showed that the loss cannot be noticed afterwards, not that it cannot be prevented.

**Fix.** The other nodes sync an entry's commitment before they see its state, and report a new commit at their next tick. Until one has, the voter holds back its answers to taps,
its uploads and its deletions (`node/witness.rs`). The boot rule then finds the fresher log, as it did before.

**Options.** A vote for both nodes would heal a lost log without the operator. But a node that is gone for good could then never be retired.
Holding back the whole state from the voter's logic has the same fault, since it would never see that node fenced. Neither was built.

**Clones at one address.** With a second node, the earlier process exits once it hears of the later, and neither acknowledges without that node. Two clones of a *single* node share only the sink, so that holds their seat (`sink_identity/seat.rs`).
A newcomer claims it, and exits if the holder answers within 3 s. So a stale clone does not replace the sound one, and a note on its own disk keeps it from doing so later. A restart on the same disk and boot does not wait.
A holder that is paused or cut from the sink leaves the same bytes there as a dead one, whose successor must start. So it is replaced, and exits when it next reads the sink.
To stop it sooner, a lone node would have to refuse packets in every sink outage, which loses data after one ordinary fault.
The seat costs a lone node a read each second, and 3 s at its first start after a reboot.

**Admin commands.** One that was given while the other node was down could be lost with the voter's disk. Now it is refused after 5 s, and one that is under way is not confirmed.
`add-node`, `drain-node` and `retire-node` are exempt, or a dead node could never be replaced. Losing one of those loses no data: the old disk waits for the other node's mark, and no packet is acknowledged without that node.
The expected failure asked this of Raft, which has no admin commands. `the_only_voter_takes_no_order_that_no_other_log_would_have` replaces it, and `only_one_of_two_clones_of_a_single_node_commits` now runs real processes too.

**Tests.** `the_only_voter_acknowledges_and_publishes_no_commit_that_the_other_node_lacks` in the simulator, and `the_only_voters_old_disk_loses_no_commit_that_the_other_node_has_seen`.
`a_second_node_ends_one_of_two_clones_at_one_address` shows what already held.

**Cost.** With one voter and several nodes, each entry takes one more sync on the others, and the voter's answers wait for that, a tick of 50 ms and a round trip.
If the other node dies just after a commit, the voter publishes nothing until that node is back or retired.
A tester of the fix, a model, saw more records with `tap_behind` if a tap was cut off in that state, and unanswered packets if its agent was replaced in it. Nothing was lost.
The second did not repeat in two further runs, nor in the simulator. Keeping a successor from taking over in that state changed nothing that could be shown, so it was not kept.
