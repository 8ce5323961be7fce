# One flipped bit in `revoked.pem` kept a node down

**Found by** an outside check by a model that wrote none of the code. The fix and its tests are a model's too.

**How it showed.** Five of five starts exited with 1, although the node rejoins if that file is gone.

**Cause.** The error of reading it was passed up.

**Fix.** The node warns, learns the list from the others, and writes it anew. Until then it [gives out no address](cut-off-node-answers-a-revoked-key.md).
A single node still refuses to start, since nobody could tell it, and it would admit the revoked keys for good.

**Test.** `a_node_whose_list_of_revocations_is_damaged_learns_it_again_from_the_others`.

**Cost.** None.
