# R3: a batch's slices took a node past its memory budget

## How it showed
The project's own runs found it. At [full load](../full-load.md) nodes with `--memory 660MiB` reached 0.91 GB. This passed its budget too, where a batch is 60 MB at each node:

    crosstap bench --nodes 2 --memory 160MiB --profile full,scale=0.01,taps=14,duration=30s

## Cause
A node took in all of the step that it waited for, or credit would have deadlocked. Slices have a sixteenth of the budget. That was about one batch of 250 ms, and batches are now of 2 s.

## The first fix
What the largest of the latest 16 steps needed beyond the memory for slices and four commits came out of the tables. The peak of that run fell from 178 to 143 MiB.
But the tables shrank only after a large step had arrived, and by seven eighths at most. So a first large batch passed the budget, and one of over three quarters of it did for good.

## The second fix
Taps send a step in the order of its shards, and the node's credit names the first shard that has yet to analyse it. Only that shard's slice may always be sent, which is enough against deadlock.
Each tap may send later ones up to its *window*. The windows add up to the memory for slices and four commits, about a quarter of the budget, and are shared by the taps' recent traffic.
A message now also ends where the credit does. Before, each tap could pass its credit by 2 MiB.

The tables still give way to a larger step, since its rest waits while its first shards are committed, but by four commits at most.

One node with `--memory 128MiB`, two workers and 192 shards took `replay --generate full,scale=0.01,taps=14,duration=6s`, once each on three busy cores:

| | peak | packets counted |
|---|--:|--:|
| 0.3.0 | **162 MiB** | 51,834,810 |
| with windows | 98 MiB | the same |

Three such nodes took a SYN burst of 124 M packets, and one was killed. The other two peaked at 143 and 129 MiB before, and at 125 and 123 with windows. Every packet was counted.

With every window forced to 0 bytes, which lets one shard through at a time, and to 3,000, 300 seeds of the simulator's six families pass each.

## What lost
- **Counting all that exceeds the memory for slices** left 41 MiB of the 160 unused, and the tables with almost nothing. A step waits before its commit is made, so the two seldom add up.
- **Batches of 250 ms by default** took 184 MiB of 256, but twice the nodes' processor and 2.4 times the commit bytes.

Two designs were rejected unbuilt. Equal windows would make one busy tap among many need dozens of round trips for a step that fits.
Counting all that waits against the window would, after a takeover, let the new shards through one by one, behind slices that cannot be analysed before them.

## Cost
A step that is larger than the windows takes up to two round trips for each further window, so a small node with distant taps can fall behind where it used to pass its budget.
At first [that was blamed on the taps](window-taken-for-a-narrow-link.md). It was not measured on separate machines.
After a takeover the slices of the node's earlier shards can wait beside a full window. One shard's slices of one step are always taken in whole, so a batch
that is nearly all one connection's can still pass a budget that is too small for it. The guide's smallest row needs 288MiB, not 256.

## Tests
`the_step_that_a_node_waits_for_is_sent_only_as_far_as_its_credit_reaches` and the three after it in `crates/protocol`.
`the_windows_fill_the_memory_for_a_step_…` and `tables_give_way_to_a_step_…` in `crates/cluster`.
