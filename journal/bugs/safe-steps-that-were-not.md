# Restarts, retirements and upgrades were called safe when they were not

**Found by** an outside check by a model that wrote none of the code. The fix and its tests are a model's too.

| How it showed | Cause |
|---|---|
| With one of three disks full, a reboot at `restart safe` made 1,469 of 7,768 records late, by up to 48 s | Only existing copies were counted |
| With two nodes not admitted, it made 838 late | Nobody asked who would take the shards |
| With one voter's syncs hung, a restart of another stopped all commits. A tester, also a model, found that later | A voter applies entries from memory, so it looked well |
| A rolling restart cut off a tap whose certificate had expired | Nobody asked whether links could be opened again |
| `check-upgrade stop-nodes` said safe with a voter down, and the cluster did not come back | It read only the taps |
| It also said so with an expired certificate, as a tester of the fix found | The old release's status does not call that an obstacle |
| The only voter was retired before its successor had a vote, and no command worked afterwards | Declared voters were counted, not Raft's |
| Two nodes were moved to addresses that a tap could not reach. One kept its shards, and the tap was given up for good | They outvoted the node that heard it |

**Fix.** [One predicate](../what-is-safe.md) judges the cluster as the step would leave it. A node that is not admitted loses its shards if it misses a tap that an admitted one hears.

**Tests.** The simulator's `the_go_ahead_is_right_…` and `moved_nodes_that_a_tap_cannot_reach_…`; `restarts_and_retirements_need_the_same_of_the_nodes_that_stay`,
`the_only_voter_is_not_retired_until_raft_counts_another`, `nodes_may_stop_only_if_the_cluster_would_come_back` and `no_restart_is_safe_that_would_end_the_last_link_of_an_expired_certificate`.

**Cost.** `restart safe` returns only 25 s after a full disk has been freed. An upgrade waits for it.
