# An agent logged ten lines a second while a node waited to join

**How it showed.** With one of three voters started, an agent wrote 49 lines in 5 s: `connected to node n1` and `lost node n1` in turn.

**Cause.** A node that has not joined accepts each link and closes it at once. The agent took the handshake for the end of the trouble.

**Fix.** Trouble ends only when the node sends a message, and until then each kind is logged once. The same 5 s now give three lines, one for each node.

**Cost.** If such a node goes on to close links in another way, only the first reason is logged.

**Test.** `a_node_that_closes_every_link_is_logged_once_until_it_speaks` in `crates/agent` covers the rule. Its use by real links was checked by hand.
