# `move-sink` accepted a running cluster's sink, and retention deleted that cluster's records

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** A trial cluster with `keep-records = "1h"` moved into the sink of one that keeps for ever, and deleted 1,178 of its 4,685 records.

**Cause.** Only founding looked for another cluster. Nor did a bucket that a cluster had moved to say whose it was.

**Fix** (`crates/cluster/src/sink_identity/owner.rs`). The leader keeps `nodes/CLUSTER.cluster` in its sink. A move is refused by another's claim. Without the cluster's own, it is also refused by
another's marker or founder's note, and by marks that nothing shows to be its own. Before each sweep the leader renews its claim, and deletes nothing if it finds another.

**Cost.** Two requests every 10 minutes. Before a move into a dead cluster's sink, the operator removes what the refusal names.

**Tests.** `no_cluster_moves_into_anothers_sink`, `a_sink_is_anothers_unless_it_is_unused_or_shows_that_it_is_this_clusters`.
