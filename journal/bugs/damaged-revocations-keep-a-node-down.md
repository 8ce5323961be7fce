# One flipped bit in `revoked.pem` kept a node down

**Found by** an outside check by a model that wrote none of the code. The fix and its tests are a model's too.

**How it showed.** Five of five starts exited with 1, although the node rejoins if that file is gone.

**Cause.** The error of reading it was passed up.

**Fix.** The node warns, learns the list from the others, and writes it anew. Until then it [gives out no address](cut-off-node-answers-a-revoked-key.md).
The only voter still refuses to start, since no other node need have the list, and it would admit the revoked keys for good.

**A tester of the fix**, also a model, found two ways in which a flipped bit made a revoked key valid again.
- The first version refused only if the configuration listed one node. It now goes by the voters in the log.
- An entry that damage had turned into old news was not verified, also in 0.7.0. Every entry of a file now is. The test for that showed
  a third way: an entry whose `BEGIN` line was damaged was passed over.

**Tests.** `a_node_whose_list_of_revocations_is_damaged_learns_it_again_from_the_others`, `the_only_voter_does_not_start_with_a_damaged_list_of_revocations`
and `no_flipped_bit_in_a_list_of_revocations_makes_a_key_valid_unnoticed`.

**Cost.** None.
