# One dark link fences nobody

## Problem
Every tap has a link to every node, and a node that missed one tap for 2.25 s lost all its shards. With 21 nodes, dropping one tap's packets to one node for 4 s fenced that node.
With 1,000 taps and 200 nodes there are 200,000 such links.

## Options
| Option | Verdict |
|---|---|
| The leader waits longer | The node's shards stand still meanwhile, or go on and mark their records. A link that stays dark fences it all the same |
| Nodes forward slices to their owner | Turns, acknowledgements and heartbeats would each need a second path, in the logic and in the simulator |
| **Another node passes the link's bytes on** | The logic sees a tap that has connected again through a proxy, which it already handles |

Only the last was built. The tap and the relay leave their TLS session once the relay has reached the far node, so nothing is encrypted twice.

## Telling a dark link from a silent node
A paused or starved node is silent too. If every silence began a handshake, a saturated machine with 25,000 links would get that many more.
The kernel knows whether its segments are acknowledged, but `TCP_INFO` needs `unsafe`, which these crates forbid. A SYN asks the far kernel the same question.
So a link on which only the one TCP connection is dark, as after a firewall has lost its state, gets no detour. It is replaced after 5 s, as before.

If only the way to the node is dark, the tap can still get one of its messages up to 0.7 s later. With 0.85 s of silence after that and four round trips, the detour would come about when the leader decides.
So the node says `Unheard` after 0.5 s. This is arithmetic: no run was made without that message.

## Result
In the same run of 21 nodes, the detour stood within a second and no node was fenced. `dark_link.rs` in `crates/cli` plays it with three.
The simulator has no relays, so its cuts stand for those that no detour goes round.
