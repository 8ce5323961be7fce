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

## What voids each command, at 2a82eec

| Command | Is void once |
|---|---|
| A node's boot | the node's epoch has changed |
| A commit | the epoch has changed, or its sequence number is used |
| A file is published | the file has left the outbox |
| A piece is copied | the holder is listed, or the piece is gone |
| A placement | a node has come or gone, or a shard has changed hands |
| A feed begins or ends, or a tap is given up on | the tap was declared or retired, or a feed of it began or ended |
| An `admin` change | its sequence number is used, even by a change that was refused |

The ledger keeps the outcomes of the last 256 `admin` changes. From them the command learns whether its own was made,
refused or overtaken, and only in the last case does it take a new number.
