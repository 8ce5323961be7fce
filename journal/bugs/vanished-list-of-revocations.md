# A lone node forgot its revocations if their file vanished

**Found by** the test that damages every small file, once a model had given its run a revocation.

**How it showed.** Without `revoked.pem`, the node started and admitted the revoked key.

**Cause.** A missing list passed for an empty one, and no other voter could correct that.

**Fix.** A node keeps a spare, and goes by both. Removing both is still how the operator gives up a damaged list.

**Test.** `no_damage_to_a_small_file_stops_a_lone_node_in_silence_or_lets_it_into_an_older_sink`.
