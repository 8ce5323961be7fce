# A node that was cut off gave a revoked key its open connections

**Found by** an outside check by a model that wrote none of the code. The fix and its tests are a model's too.

**How it showed.** A key was revoked while one node was cut off from the others. That node then gave it 536 open connections.

**Cause.** A node took its own list of revocations for complete.

**Fix.** A revocation is on most voters. So before a search, a node calls the voters, whose links bring their lists, and goes on only once most have answered. Otherwise it says why not.
A recent word from the leader would be cheaper, but is up to some seconds old.

**The same mistake elsewhere.** `status` names the endpoints of a long or hung batch, and now withholds them in the same case. A revoked node's key could fetch stored deltas.
Those are served only with a leader, or else after such a call, since a failover must not wait for one.

**What remains.** A stolen key of a voter can answer that call itself, if its holder also has the voter's address.

**Tests.** The end of `open_connections_are_found_by_the_filters_of_records_and_shards_that_are_down_are_named`, and `a_node_reaches_most_voters_only_from_their_side_of_a_cut`.

**Cost.** A round trip for each search. With most voters down, no open connection can be listed.
