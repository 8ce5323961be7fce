# R3: a batch's slices took a node past its memory budget

## How it showed
At [full load](../full-load.md) nodes with `--memory 660MiB` reached 0.91 GB. This passes its budget too, where a batch is 60 MB at each node:

    crosstap bench --nodes 2 --memory 160MiB --profile full,scale=0.01,taps=14,duration=30s

## Cause
A node must take in the step that it waits for, or credit would deadlock. Slices have a sixteenth of the budget. That was about one batch of 250 ms, and batches are now of 2 s.

## Fix
A node adds up each step's slices. What the largest of the latest 16 needs beyond the memory for slices and four commits comes out of the tables.
Those then evict, which is counted and marked.

| each node's peak, MiB | `--memory 160MiB` | 256MiB | 288MiB |
|---|--:|--:|--:|
| before | **171, 178** | 224, 220 | |
| after | 143, 137 | 222, 220 | 227, 225 |
| partial records, before → after | 87 → 99% | 0 → 0.8% | 0 |

## What lost
- **Counting all that exceeds the memory for slices** left 41 MiB of the 160 unused, and the tables with almost nothing. A step waits before its commit is made, so the two seldom add up.
- **Batches of 250 ms by default** took 184 MiB of 256, but twice the nodes' processor and 2.4 times the commit bytes.

## Cost
The guide's smallest row needs 288MiB, not 256. A node whose budget is far too small evicts more than it did.

## Still open
The tables shrink after a large step has arrived, so the first one can pass the budget. And they give up seven eighths at most, so a batch of
over about three quarters of the budget passes it for good. The cure is credit for parts of a step: a tap would send some shards' slices, and
the node analyse and free them before it asks for more. That changes the protocol and the commit cycle, and was not built.

## Test
`tables_give_way_to_a_step_that_outgrows_the_memory_for_slices_and_get_it_back` in `crates/cluster`.
`the_step_that_a_node_waits_for_is_sent_only_as_far_as_its_credit_reaches` in `crates/protocol` shows the cause of what is open, and is expected to fail.
