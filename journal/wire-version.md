# One version for the wire

## Problem
Each of five services had a number that someone had to remember to raise. A tap's `capture_drops` became optional under an
unchanged `crosstap-admin/2`, and the `status` of 0209a84 showed 1 drop for 0. Raft and second copies were still at version 2
as well, so a node of 0209a84 could vote in a new cluster, and be handed deltas that it cannot read.

## Options
| option | verdict |
|---|---|
| Pin sample encodings in a test | A sample covers only the variants that it holds, and the pin can be renewed without raising the version. |
| A hash of the source, at build time | It cannot be forgotten, but a changed comment would rule out upgrading one node at a time. |
| **One version, which ends in a digest of the messages' layouts** | The only way to mend the test is to change the string that the handshake compares. |

The test walks every field and variant through serde, openraft's included, with made-up values. Names count, since two numbers that swap
places differ in nothing else. So renaming a field changes the version without need, which is the safe error.
The digest cannot see a change of meaning. The number before it is for that. Sample slices are in the digest too, since their format changed twice under one
unreleased number. Pack files and deltas carry their own versions.

## Seen with the released programs
Two nodes of one release were started with a node, an agent and `status` of the other, both ways round, for ea96e91 and 0209a84.
No link was made. Each new program, and each of 0209a84, names the cause and says to install one release everywhere.
So do the agent and `status` of ea96e91. Its node says only that it is waiting for the others, whose logs name it.
