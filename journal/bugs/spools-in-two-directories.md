# A `lost` spool held packets that an agent with another directory delivered

**Found by.** The model that wrote [the first fix](spools-beside-a-successor.md), which left it as a known issue.

**Cause.** Agents found each other only by a lock in their spool directory.

**Fix.** Each also binds an abstract socket, whose name follows from the tap and the cluster's key. Any user could bind such a name, so it only ever turns `lost` into `doubtful`.
An agent that is replaced or turned away renames its `lost` spools of the time that the other may deliver. That covers another host.

**Left.** An agent that ends before any node has told it of an agent on another host. No message has passed between the two, so it has seen just what it would have seen alone.

**Tests.** `what_an_agent_drops_is_doubtful_also_if_its_successor_has_another_spool_directory`, `a_lost_spool_becomes_doubtful_when_an_unnoticed_agent_has_taken_the_tap`.

**Cost.** Nine more system calls for each look.
