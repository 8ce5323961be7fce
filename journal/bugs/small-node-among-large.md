# A small node among large ones passed its budget after a failover

**Found by** an independent tester of the core.

**How it showed.** One node had 96 MiB and the others 768. It took shards over in a SYN burst, and peaked at 104 and 106 MiB, with 12 and 48 shards. With equal budgets it took 89.

**Cause.** A shard was sized by its last owner's budget, and is loaded whole: first its deltas, then its table, and only then does it evict. Second copies
also arrive whole, at the size of their sender's commits.

**Fix.** Nodes report their usable memory. If an active node has an eighth less than another, the leader names the least in its report, which then goes to all nodes (`node/smallest.rs`).
They keep their commits to that node's size. A shard gets the share that it would have there, or a sixteenth of that node's usable memory if that is more.
The word holds for 30 s, so that it outlasts an election.

**Failed attempt.** Limiting only the commits. The tester's case, with 12 shards, once each:

| | The small node's peak, MiB: before the failover | after it | Partial records |
|---|--:|--:|--:|
| 0.5.0 | 83 | 100 | 49% |
| Commits limited | 79 | 99 | 49% |
| Shards too | 80 | 84 | 96% |
| The same, with 48 shards | 74 | 81 | 81% |

**Cost.** With few shards, large nodes evict where the small one does, as the last column shows: those are the burst's SYNs. With 1,024 shards on three nodes, theirs may still be
over 30 times as large as its own. Equal budgets change nothing. Reports have two new fields.

**Limit.** A shard that has grown before a small node first joins is cut down within a heartbeat, but its stored deltas keep their size until they are replaced.

**Tests.** `a_small_node_has_room_for_a_shard_of_a_large_one`, which was expected to fail and now asks for the share beside the small node, and
`workers_fit_the_smallest_node_for_a_while_after_the_leader_has_named_it`. Neither measures a process.
