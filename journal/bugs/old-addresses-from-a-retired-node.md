# A retired node that woke gave agents old addresses

Suspected by an independent tester of the operator's tools, and reproduced by its fixer.

## How it showed
A frozen node was retired, another node was moved, and the frozen one was thawed. When the moved node next restarted, the agents called only its
old address, and it got no shards.

## Cause
An agent believed the list of nodes in whichever `Welcome` came last. A member corrects its list as it catches up, but a retired node never does.

## Fix
`Welcome` carries the version of the cluster state, and an older one changes no address.

## Cost
A new version of the wire protocol. An agent that outlives its cluster may not follow a new cluster's moves, unless they are in its file.

## Test
`tap_buffer::tests::a_node_with_an_older_state_does_not_undo_a_move` in `crates/protocol`.
