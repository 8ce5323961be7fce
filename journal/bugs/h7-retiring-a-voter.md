# H7: retiring a voter could leave no leader for good

**How it showed.** Retiring the leader of two voters, or a voter while another was down, stopped the cluster, and `--force-vote` did not help.
Taking one of three voters out of the file made it invalid.

**Cause.** A node exited as soon as it saw its retirement. Raft's group changes afterwards, and that change needs a majority of the old voters.

**Fix.**
- A retired node runs on until a committed membership gives it no vote, also if it is restarted meanwhile. It asks the voters, since its own
  log may never say so. `retire-node` answers only once the vote is gone.
- `retire-node`, and `add-node` without a vote, are refused for a running voter unless most of the others run. This is checked before the
  proposal, since the rules that replay a stored log may not change.
- The file may have one to five voters.

**Cost.** `retire-node` of a voter takes a few tenths of a second longer, and `add-node` waits for a round of reports.

**Tests.** `crates/cli/tests/cluster/voters.rs`, `voters_that_stop_once_they_are_released_leave_a_working_group`,
`a_running_voter_keeps_its_vote_unless_most_of_the_others_run` and `any_number_of_voters_from_one_to_five_is_valid`.
