# A node that is retired while it is cut off never exits (open)

**Found by** the last check of the promises. 0.3.0 does the same.

**How it showed.** A drained node was cut from the others and retired. It still ran 28 s after the cut had healed, and logged only that it had no leader. Nothing was lost.

**Cause,** by reading. A node runs until its own copy of the state says that it is retired. Once it has left the Raft group, nobody sends it that entry.

No fix was tried, and there is no test. Stop such a node by hand.
