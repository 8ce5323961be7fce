# Serving the low shards first

## Problem
Under 1.5 times the load that the nodes can take, half of all connections should get whole, punctual records. [Four of seven runs](sizing-a-pause.md#on-real-nodes) reached that.
All shards fell behind alike until the pause, by 40 to 60 s. The bare majority that went on had to work that off with the little room that it had. If it gained under a tenth on the clock,
a second cut went below half.

## Decision
Once all records are late and still get later, the leader *defers* all shards but a bare majority. [The protocol](../docs/protocol.md#pausing-shards) has the rules.
