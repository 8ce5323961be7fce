# A copy is gone only if its holder says so or is retired

## Problem
`abandon` took a holder for dead if its port did not answer. A paused process [stops answering too](bugs/abandon-before-a-holder-joins.md), after about 35 s, and its data was given up.
Two earlier fixes had added calls and second calls. No call can tell a paused host from a dead one.

## Choice
The leader calls nobody. `abandon` names the holders that are down, and the operator either starts each or runs `retire-node --lose-data`. A retired node cannot come back, so nothing
can turn readable between the check and the commit. `node/src/admin/holders.rs` is gone. It costs one command for each dead holder, whose name cannot be used again.

## Two more ways in which copies were miscounted or exposed
- A holder that could not write a lost piece again counted the other listed holders, so [two such counted each other](bugs/holder-that-cannot-write-its-copy-again.md). It now counts
  only nodes that have supplied the piece or synced it for it. That can make one copy more than is needed.
- A retired node's key could fetch and store pieces, and propose commands. `copies` now checks membership at each request. Raft refuses a retired node's commands at once, and all
  but its request for a report once it has left the group. Reports were checked already. A node goes by its own copy of the state, so one that has not yet heard of the retirement still serves that key.
  Raft cannot refuse a key that was issued and never added: a node that is behind has to follow a leader that it does not know.
