# A node with a full disk was chosen to make new copies, and nobody took its place

**Found by** an independent tester of the core.

**How it showed.** With one node's disk full, draining another never ended. After a node's death, 11 pieces stayed on one disk although two sound
nodes had room.

**Cause.** Each lacking copy was one node's job, chosen from the object's id alone. That node fetched it and failed to store it, every second.

**Fix.** The candidates now have an order. Whenever no lacking copy has been made for 10 s, one more of them tries each object that is short. This
needs no word of why the first one fails.

A wait for each object was the first idea. It would have doubled the work of any repair that takes over 10 s. Passing over a whole node was the
second: one unreadable object would then have had every node passed over.

**Cost.** Those copies come 10 s later than the rest. An object can get a copy more than it needs.

**Tests.** `another_node_makes_the_copies_that_the_chosen_one_does_not` failed before. In the tester's script the drain now takes 15 s, and no piece
stays short after a death.
