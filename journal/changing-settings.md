# Changing settings on a running cluster

`crosstap admin set` changes `idle-timeout`, `resume-window` and `max-lag`. The two timeouts change at **one capture time** for
all shards, by one rule: a silence lapses at the first instant at which it is as long as the timeout of that instant.

## The problem

At ea96e91 the idle timeout was fixed when a cluster formed. An operator who found that 18 s split the network's keep-alive
connections had to make a new cluster. `max-lag` could change, but only by editing every file and restarting every node and agent.

Records must not depend on failovers, so a shard that is loaded again has to change over at the same packet as its last owner did.

## When a timeout changes

These were weighed by argument. Only the last was built.

| Option | Why not |
|---|---|
| Each node changes when it hears | A shard's records would depend on its owner's lag, and a failover would redo time under the other value. It is kept as a planted bug, which the simulator catches. |
| Close everything at the change | Simple, but it splits all 40 M connections, and exports them in one commit. |
| A connection keeps the timeout that it began with | Every entry needs a bit or more, and the compact one has none to spare. Expiry and eviction rely on "silent for longest goes first". A long connection would never get the new value. |
| **A schedule in the cluster state** | |

The change gets a capture time 5 s past the highest committed position, as a new tap does, and reuses that machinery. A worker that
is past that time when it hears drops what is not committed. A commit that passed it unknowing is refused. Neither loses a
packet, since the taps hold all that is not committed. A replay runs far ahead of its commits, so there every node starts over once.

## What follows from the rule

Two functions of the schedule replace all sums with the timeout: when a silence lapses, and which silences have lapsed by now. The
second never goes back, so a longer timeout cannot revive anything.

| Part | What it needed |
|---|---|
| Expiry | The tracker stops at the change, closes what was due, and goes on. A tracker at exactly that time is still in the old period, because its node may not know of the new one. |
| Restoring | Old deltas hold entries that expired under a shorter timeout. "Now less the timeout" would bring them back, and export them twice. |
| Deleting deltas | The same function, so the chain grows only as fast as the open connections age. |
| Gaps | A record's window reaches back by the timeout that held at its first packet. So old periods are never dropped; each is 24 bytes. |
| The eviction filter | Its keys last until their deadline, which moves at a change. A delta holds the old deadline, so a restore moves it too. Moving it forward to a shorter timeout was wrong: a property test found an evicted handshake whose retry then came out whole, where it is a later piece. So it keeps the longest time between retries. |
| The compact half-open form | Nothing. A span that it cannot hold promotes the connection, whatever the timeout. |
| Late records | A file in the outbox carries the silence that closed its records. By the new value, all records that a shorter timeout closes at once would count as late. |
| The packet path | Nothing: it reads the current period's rules. Closing a record costs one more comparison. |

## `max-lag`

It decides only when the leader proposes to give up, and that decision is replicated, so it needs no capture time. Nodes tell agents
the value, and a default buffer grows to match. It never shrinks, since that would drop packets that are waiting.

## The file against the cluster

The release documents that `max-lag` in the file takes effect at a restart. An upgrade cannot copy it into the state either: all
replicas must compute the same, and files may differ.

| Option | Verdict |
|---|---|
| The file always wins at a restart | A crash would undo the operator's change on one node. |
| The latest change wins | A node would have to store what its file said before, and a node with an empty disk could not tell. |
| **The state holds only what was set, and that wins** | Until then the released rules hold: `max-lag` comes from the file, and a node with other timeouts refuses to start. |

The node that takes the command checks the values by rendering and parsing a configuration, so ranges and relations are written
once. The check is not in the replicated code, which has to give the same result in every release.

A hand-written file without `max-lag` had 10 s at ea96e91, and has 30 s now. `init` has always written the key.

## Outages that a later window needs

While `resume-window` was 0, the tracker forgot an outage as soon as no open record could overlap it. A longer window then looked further back, and found
the outage or not, depending on when the tracker had last been restored. The schedule's property test met that at seed 1526, and it ran only 150.
Outages are now kept by a bound that never moves back.
