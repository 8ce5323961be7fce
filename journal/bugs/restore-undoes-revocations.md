# A restore made revoked keys valid again

**Found by** a tester, a model that wrote none of the code.

**How it showed.** All nodes and the sink were restored from before `admin revoke admin`. The old key then listed 426 open connections and changed a setting, although agents had run throughout.

**Cause.** Only the nodes' disks and the operator's directory held the revocation. Agents heard only those of nodes, and could pass on none.

**Fix.** An agent hears, keeps and passes on all revocations but those of other taps. With those, a list for 1,000 taps would go to each of them.
So a tap's key can now revoke, but only with a successor. It sees none but its own, those that are revocations already, and the certificates that nodes are using, which cut no running node off.

**Test.** `an_agent_hands_revocations_back_to_a_restored_node`, `a_tap_revokes_no_other_tap`.

**Cost.** An agent repeats each new revocation to every node. That was not measured at scale.

**What is left.** Restored nodes cannot know of a revocation before somebody who does calls them. For a tap's key that is its own agent, or the operator:
`a_tap_without_an_agent_stays_revoked_after_a_restore`.

## A tap can revoke too much

A tester put the certificate that a renewed node shows every caller into a tap's `revoked.pem`. All nodes stored it, and that node was shut out when it came back with its old file.
Any genuine certificate counts as a revocation, and nothing shows that the operator ordered it. This is open: `a_tap_revokes_nothing_with_the_certificate_that_a_node_shows_it`.

The cure is a signed order, which changes the notice and `revoked.pem`, and was not tried. Taking no node's revocation from a tap would make a leaked node's key valid again after a restore.
That is worse than a node that needs its renewed file, so the fix stays.
