# A node that fell ever further behind kept its shards

**Found by** an outside check, by a model that wrote none of the code. The simulator's seventh family then found the other causes.

**How it showed.** With syncs of 1.4 s on one follower, 172,235 records were late. A node that was paused for 1.07 s again and again made 17,671 late.

**Causes.**
- Any progress of a node's slowest shard began its 5 s afresh, and a pause within a large batch excused it.
- The typical position fell when sound nodes took over shards from the slow one, which also began them afresh. So did a new leader.
- A leader that is paused for over a second forgets its reports, and judges no stall for 2 s. Repeated pauses kept it from ever judging.

**Fix.** Progress repays only as much time as it covers. The typical position does not fall, and every voter keeps the count. A leader steps down if a pause follows another within 2.25 s.

A node that moves is fenced only if that helps: the others keep pace, have time for its shards, and a typical one would keep up with its bytes.
Nor may one slow tap hold it up more than its peers: without that, seed 2,000,084 fenced sound nodes in turn behind a narrow link.
The rule holds in a takeover's cool-down too, once the node has had its shards loaded for 2.5 s.

| Not built | Why |
|---|---|
| Fence at a fixed distance behind the median | An heir, or a node that catches up after a wait, is that far behind and sound |
| Only cut its capacity | Each move needs a commit of the slow node, and an eighth of the shards move at a time |

**Limit.** Where the others have no time to spare, only the capacity is cut, as before. That does not react to slow syncs.

**Cost.** One more number in each report. Heirs that are short of memory evict where records would have been late.

**Tests.** `a_node_that_trails_ever_further_loses_its_shards_although_it_still_moves`, `a_node_that_moves_keeps_its_shards_unless_the_others_would_do_better`,
`a_leader_steps_down_if_a_pause_follows_another_at_once`, and the seventh family, of whose first 200 seeds 12 failed before.
The fault test's `degrees-` scenarios slow real nodes, but the three that were run on 0.7.0 passed there too.
