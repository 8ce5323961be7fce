# Founding and the only voter's start run in the simulator

## Problem
The check that nodes share a sink [was simulated](stated-sink.md#in-the-simulator). Four other decisions about the sink were mixed with files and time limits in `node` and `consensus`:
whether to found a cluster, whether an only voter's disk is current, whether the cluster has left a sink, and whether a sink is an older copy.
The simulator skipped the first three. For the last it had a rule of its own, which called every copy older once a file had been published.

## Choice
`protocol/src/boot.rs` has the rules about other nodes' answers, as plain functions. `cluster/src/sink_identity/` has those about the sink's files, as `async` functions over a trait with three requests.
The node gives them a real sink and time limits. The simulator gives them files in memory, and polls once.

Each simulated disk now has the state at the end of its Raft log. Every seed begins with a founding, and every start passes these rules before the node counts in Raft's model.
The checker `Forked` fails a second founding, and an only voter that goes on from an old log.

| Option | Why, or why not (only the last was built) |
|---|---|
| Plain functions of what the driver has read | The simulator would repeat the order of the writes, and miss a ticket that is not removed or a note that is not left |
| A state machine, like the check of marks | These are straight lines of up to five requests. Each request would need a state, a job and an event |
| Let the simulator depend on `node` | It would build TLS and S3, and need a runtime |
| **`async` functions over a trait** | The order of requests is the product's own, and the logic still needs no runtime |

One order changed: the founder removes `init`'s note from the sink after it has used up the ticket, not before.

## Checked
The old and the new simulator ran 250 new seeds of each family, from 700,000 past its first. Both passed 1,498, and failed 2700041 and 2700066 with `LateForASite`, a known bug.
Their totals were the same, except that 5,752 records resumed a connection in the second family, against 5,755. We did not trace that. An only voter now waits for the sink when it restarts, as the real one does.

`tools/sim/planted-bugs.sh 'sink: '` plants eleven bugs in these rules. The scenarios caught all:

| Planted bug | Caught by |
|---|---|
| Founding ignores marks, leftovers, or a silent voter | `Forked`, each |
| The ticket stays, or the sink gets no note of it | `Forked`, each |
| The only voter waits for no marked node | `Forked` |
| It needs no mark of its own, waits for a retired node, or never looks in its log's sink | its verdict differs from the expected one, each |
| A left sink gets no note | the same |
| The serial number is not raised | files go to the copy |

The scenarios found no new bug in the product.

## Not mended
Four expected failures now show the [restored ticket and the three older copies](last-rows.md) that pass. These cures were reasoned, and not built:

| Cure | Why not |
|---|---|
| Serial numbers in a bucket | A write that has timed out can still arrive, lower the number, and stop a sound cluster. Each node would also pay two requests a second |
| A missing serial number means a copy | A rule that expires old files removes it too, and the sink of 0.6.0 has none |
| Tie the ticket to its inode, or let it expire | A directory that was moved to another disk, or first used late, would no longer found. A snapshot keeps the inode |

## Still outside the simulator
- What only a file system can answer: whether a directory is a bare mount point or has been swapped, and whose an earlier release's sink or data directory is. They have tests on real directories.
- The boot rule's floor, which is [model-checked](boot-rule.md), and `--force-vote`.
- Changes of voters. One scenario gives a voter of three a log from its time alone.
- In the seeds an only voter's disk faults spare its log, since losing that is an open bug.
