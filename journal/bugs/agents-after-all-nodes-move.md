# Agents called a moved cluster's old address for ever

Found by an independent tester of the operator's tools.

## How it showed
The only node was given another address as the manual says. All taps became `missing`, and stayed so until their agents were restarted.

## Cause
An agent read its file once, and learned addresses only from a node that it still reached.

## Fix
`crosstap tap` reads the file every 2 s, and calls a node at an address that has changed there as well as at the one that it knows. It
needs both: until `admin add-node` the cluster still names the old address, and a file may be wrong. A file that cannot be read changes nothing.

## Cost
One small file is read every 2 s. Nodes that are new to the file are still learned only from the cluster.

## Test
`voters::a_running_agent_follows_the_only_node_to_the_address_in_its_file` in `crates/cli`.
