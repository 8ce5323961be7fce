# The founding and the sink are stated once

## Problem
Six tests were expected to fail, and each had a twin that demanded the opposite of the same facts.

| A node sees | It may be | Or |
|---|---|---|
| One peer lacks its mark | that peer's wrong file: go on | a rolling move: stop. Going on lost 44,741 of 282,275 packets |
| No peer answers, and the sink is back | their death: publish the last copy | their move |
| Peers lack its mark twice | a wrong sink: exit | cached reads |
| Empty disks, and a sink without marks | a new cluster | a lost one, or a bare mount point |
| An old data directory with no connections | its own | another cluster's |

About 950 lines in `crates/node` guessed among these, outside the simulator.

## Decision
- **The sink.** The cluster state holds its id and each node's address. `PublishedTo` names the id, and is void after a move. A stale node may still write to the old sink, but the file stays in the outbox.
  Old files are copied after the move, so the copy has every file that was struck off under the old id. Readers use one roll-up and the summaries that it lacks, so the two sinks' files can be mixed.
- **Marks** stay, for one address that means two places. The check is `cluster/src/publish/`, which never ends a node for an answer. A node that has never booted waits outside the cluster, with no vote, while a publishing node lacks its mark.
- **Founding** takes `init`'s ticket, which the founder removes, or `admin found`. That order lasts 2 s and the command repeats it, so one that was given up cannot act later.
- **A data directory** with state and no owner takes `--adopt-data`. An owner's name with a few damaged digits still counts.

## Options
| Option | Why not |
|---|---|
| Nodes take a new sink only by a restart | Nothing is published until most have restarted, and an only voter finds no mark of its own there. Going over at once takes a mark and a round trip: in 20 simulated moves no record was late |
| A file that contradicts the state always ends the node | After "stop all, edit, start all" no node would run to take `move-sink`. So it exits only if another node publishes, and its vote is not needed: the voter of two nodes once exited, and left no leader for `move-sink` |
| The state always outranks the file | An operator who only edits the files would go on filling the old sink. It outranks only addresses that the cluster has been moved away from |
| Store a relative `sink` as it is written | A file that was copied elsewhere would pass. The price is a `move-sink` when a cluster's whole directory is moved |
| The leader commits its address for all on upgrade | Nodes may mount the sink at different paths. Each commits its own once it has passed the check |
| Any node creates the marker after a move | One with a bare mount point would. The leader does it once, before it proposes the move |
| An id in the configuration in place of a ticket | It outlasts the founding |
| A flag of `node` for founding | Left in a unit file, it would found again. `--adopt-data` can be left there too, but never outranks a sign of another owner |

## What failed
- At first a new node with a wrong sink joined, waited and got a vote. `an_added_voter_with_a_wrong_sink_…` caught it.
- Seeds 3000002 and 3000181 stuck once the simulator drove the check. Its model counted the only voter of two nodes as cut off from "all other voters", so that node never reached the sink, and could not vouch for the other.
  The model now asks whether it reaches the other node. The wait is real and meant: a node that starts publishes nothing until another can read its mark.

## Checked
`other-sink`, `outbox-full` and the four `sink-` scenarios of the fault test pass unchanged, in a release build, two at a time on three cores, with under 0.1% steal.
An earlier run of a debug build, three at a time, passed only `other-sink`: the leader changed every few seconds and commits fell behind, by all signs for want of processor time.
Without the check of the id in `PublishedTo`, the simulator's moves lose records.

## In the simulator
`tools/sim/src/marks.rs` drives the check through moves, a file that is ahead of a move, a wrong mount on an old node and on a new one, a copy that is swapped in, and empty mount points.
Whether a cluster may be founded, and which sink's marks vouch for an only voter, stayed in `crates/node` at first. They [followed later](simulating-the-start.md).

## Still open
- A copy under all nodes and a restored ticket were [mostly closed later](last-rows.md).
- An only voter reads the marks at its file's address, and at its log's only if those lack its own. An old disk from before a move is noticed only by the new sink's marks.

## Lines
1,765 added and 1,284 deleted in `crates` and `tools`, tests included. `crates/node` loses the reviews, and the logic crate gains the check and its state. The simulator gains about 190.
