# A failover between distant sites fenced healthy nodes, and the new leader stepped down

**Found by** an independent tester of the core.

**How it showed.** With round trips of 290 ms, a leader's death left the taps without answers for 6 to 13 s. With seven nodes, 15 records were late.

**Cause.** A new leader needs 3 to 5 s to make its links and compare logs, and two rules took that for a fault.

- From 2 s into the term, a commit's whole age counted as a stall, the election included.
- The leader's first entry had 1 s to commit, like any other.

**Fix.** A commit's age counts from the start of the term. The first entry of a term has 3 s more, and those behind it start afresh when it commits.

**Cost.** A node that is stalled at an election is fenced 5 s into the term, not 2 s. A new leader that can commit nothing at all steps down after 4 s, not 1 s.

**Tests.** `the_time_that_a_commit_waited_for_a_leader_gets_no_node_fenced` in `crates/cluster`, and `a_new_leader_has_time_to_make_its_links_in_each_term` in `crates/consensus`.
Both fail with the fix switched off.

**Still open: answers come late.** In a rerun with seven nodes and four deaths, only the dead nodes were fenced and no record was late. But answers took 5 to 11.5 s after their batch, and one step-down was counted, whose cause is not known. In one failover the election ended after 2.5 s, and the fencing then took over 3 s to commit. Resending, loading and the first commit follow, each with its own round trips. Links that voters keep open before they lead might help; that was not tried. `taps_are_answered_within_4_s_of_a_distant_leaders_death` in the simulator is expected to fail, and has a control without the death. `a_distant_leaders_death_makes_no_record_late` passes. It first timed a real replay, which a tester showed to be as slow with no death.
