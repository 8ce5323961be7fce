# L3: sound shards were called lost, and `abandon` threw them away

**How it showed.** A node that reached only the leader was given shards that it could not load. `status` said STOPPED and advised `abandon`, which lost
22,601 packets although both copies were sound.

**Cause.** One node's failed fetches counted as lost copies, and nothing took the shards from that node.

**Fix.** A piece is lost only if each holder is down or says that it lacks it. Other shards that cannot be loaded show as `loading`. The leader checks
`abandon` against fresh reports, whatever the command line sent, and lets frozen shards through. The controller fences a node whose shards
stand still while most go on, unless they are lost.

**Cost.** A copy on a running node that cannot be read, but is not known to be damaged, blocks `abandon` until that node is stopped.

**Tests.** `a_shard_that_its_owner_cannot_fetch_is_abandoned_only_once_no_running_node_may_have_it`, and the simulator's
`a_node_that_reaches_few_others_holds_nothing_up`.
