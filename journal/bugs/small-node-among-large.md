# A small node among large ones passed its budget after a failover

**Found by** an independent tester of the core.

**How it showed.** One node had 96 MiB and the others 768. It took shards over in a SYN burst, and peaked at 104 and 106 MiB, with 12 and 48 shards. With equal budgets it took 89.

**Cause.** A shard was sized by its last owner's budget, and is loaded whole: first its deltas, then its table, and only then does it evict. Second copies
also arrive whole, at the size of their sender's commits.

**Fix.** Nodes report their usable memory. If an active node has an eighth less than another, the leader names the least in its report, which then goes to all nodes (`node/smallest.rs`).
A shard then gets the share that it would have on that node, or a sixteenth of that node's usable memory if that is more.
The word holds for 30 s, so that it outlasts an election.

**Failed attempt.** Limiting only the commits. The tester's case, with 12 shards, once each:

| | The small node's peak, MiB: before the failover | after it | Partial records |
|---|--:|--:|--:|
| 0.5.0 | 83 | 100 | 49% |
| Commits limited | 79 | 99 | 49% |
| Shards too | 80 | 84 | 96% |
| The same, with 48 shards | 74 | 81 | 81% |

**The limit on commits was undone.** A node has one commit in flight, so the limit bounded its throughput. An independent tester of the fix had sites 100 ms apart, and two nodes of 2 GiB and 8 workers beside one of 96 MiB.
6,982 records were late with no fault and 338,043 after a kill, where 0.5.0 had none. Without the limit, the first case peaked at 92 of 96 MiB in one run.
So a second copy can still be too large for a much smaller node: `a_small_node_has_room_for_a_commit_of_a_large_one` is expected to fail. It compares the budgets; no process was seen to pass its own that way.

**A mistake in the fix,** found by an independent tester of it. The share was the small node's tables over the large node's own number of shards. That grows when the small node is drained or fails,
so the large ones evicted over a million records in 30 s while nearly empty. It is now over an even share of the shards, as of when the small node was last named.
The test, `shards_get_no_less_room_when_their_node_takes_over_those_of_the_small_one`, was seen to fail first.

**Cost.** With few shards, large nodes evict where the small one does, as the last column shows: those are the burst's SYNs. With 1,024 shards on three nodes, theirs may still be
over 30 times as large as its own. Equal budgets change nothing. Reports have two new fields.

**Still open.** A shard that has grown before a small node first joins is cut down within a heartbeat, but its stored deltas keep their size until they are replaced.
If the small node gets it meanwhile, it loads them whole, past its budget. `a_small_node_does_not_load_a_shard_that_outgrew_it_before_it_joined` is expected to fail; no process was measured.
No fix was tried. It would take placement that knows the nodes' sizes, or loading in parts, since the small node may be the only one left.

**Tests.** `a_small_node_has_room_for_a_shard_of_a_large_one`, which was expected to fail and now asks for the share beside the small node, and
`workers_fit_the_smallest_node_for_a_while_after_the_leader_has_named_it`. Neither measures a process.
