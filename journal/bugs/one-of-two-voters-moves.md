# Moving one of two voters stopped the cluster

Found by an independent tester of the operator's tools.

## How it showed
One of two voters was restarted at a new address, as the manual says. In about half of the moves no leader was elected, and so
`admin add-node` could not store the address.

## Cause
The voter that stayed knew only the old address. If its log was the longer one, only it could be elected, and it could not ask for the vote.

## Fix
Each Raft request names the caller's address from its own file, once the caller [has its name](replaced-voter-still-votes.md). A node that has no leader remembers it, and tries it beside the others. The
certificate says who answers, so a wrong address does no harm. With a leader the address is not taken: `add-node` works then, and the
moved node should not look well while agents and copies cannot reach it.

Reading the file again, [as agents do](agents-after-all-nodes-move.md), would help only where the other voter's file has been edited too.

## Cost
An address in each request, and so a new version of the wire protocol. Nothing stored changes.

## Test
`membership::one_of_two_voters_moves_while_the_other_holds_more_of_the_log` in `crates/consensus`.
