# Commands that arrive twice

## Problem
Proposals have no replies, and are repeated until their effect shows. Each command was written to be harmless when applied twice in
a row. That is less than is needed: with the leader stopped at the wrong moment, the `admin` client sent its `retire-tap` again after
another operator's `add-tap`, and the tap was retired for good. Going through all commands for "a copy after any other command" found more:

| command | what a late copy did |
|---|---|
| `retire-tap`, `add-tap`, `drain-node`, `add-node` | undid the opposite command, or an address change |
| any admin command that was refused | could succeed later. And one that was refused only when applied was reported as done |
| a node's boot | fenced the node's next process, or its next epoch |
| a feed's registration | ousted a later agent, which then exited. The list of fenced feeds caught only the last 8, and none whose first copy was lost |
| a waiver | applied to the tap's next declaration |

Commits, placements and the outbox's commands were safe, since they name an epoch, a version or a file.

## Options
| option | fault |
|---|---|
| remember the ids of applied commands | unbounded, or a window that a copy can outlast. It also misses a delayed copy whose first was lost |
| a session and a counter for each proposer | a node's retry is a new proposal made from the same stale view, so numbering them does not help. Sessions need expiry by a clock |
| **each command names the state that it was made for** | a proposer with a stale ledger has to try again |

The last costs one number for each tap and one counter for the operator. Admin commands are ordered among themselves by that counter.
The last 256 outcomes are kept only so that a client can tell "mine was applied" from "another took my number". Safety does not rest on them.

## Why the simulator had missed it
It repeated 3% of the nodes' proposals, but within 5 s, and the operator's never. And a needless fence breaks no promise. It now
sends copies up to 80 s late, three of every rare command, and fails if a command that has had its chance changes the ledger.
