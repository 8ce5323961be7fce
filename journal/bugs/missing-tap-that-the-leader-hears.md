# A tap that most nodes went on without was `live` in `status`

**Found by** an independent tester of the operator's tools.

**How it showed.** One tap was cut from two of three nodes. Their shards gave it up and records were partial, while the leader showed it `live`, with
no warning and no alert.

**Cause.** A node called a tap missing only if it did not hear the tap itself, and no shard was ahead.

**Fix.** A tap is also missing while the committed time rests on giving it up and any node that is heard still votes for that.

**Cost.** None.

**Tests.** `a_tap_that_most_nodes_go_on_without_is_missing_to_the_leader_that_hears_it` failed before the fix.
