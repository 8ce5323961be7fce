# After a restore, agents ignored a moved node and `forget-mirrors`

**Found by** a tester, a model that wrote none of the code.

**How it showed.** With all nodes restored from a backup, running agents kept calling a moved node's old address, so it got no shards. `admin forget-mirrors` said that it was done, and the tap stayed dark.

**Cause.** To ignore nodes that lag, an agent obeys only numbers above all that it has heard: the state's version, and the count of orders to forget. A restore sets both back.

**Fix.** Once most nodes have listed the members on their present links, the newest of those lists holds. If they merely lag, their next lists put that right.
The same rule would be wrong for `forget-mirrors`: a count that falls and rises again would pass for a new order, and end a real gap. That order now carries the operator's clock, to which its count and the sources' revision leap.

Of the agent's other numbers, a shard's assignment already starts over on a new link, and clock orders are ranked by capture time.

**Test.** `a_restored_cluster_moves_and_retires_nodes_although_its_versions_are_lower`, `an_order_to_forget_mirrors_outranks_those_that_a_restore_has_taken_back`.

**Cost.** A new admin command in the Raft log. Those of earlier releases apply as before. An order that a restore took back still outranks later ones if its operator's clock was ahead, until that time has come.
