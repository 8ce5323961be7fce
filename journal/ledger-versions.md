# Reading an old Raft log

## Problem
The ledger and its commands are stored in postcard, which has no field names: one new field makes every old log unreadable.
Decoding is the smaller half. Replicas take snapshots at different entries, so after an upgrade one replays 20 old entries
and another 480. If a rule of `apply` has changed, they reach different ledgers, and nothing notices.

## Options
| option | fault |
|---|---|
| convert old commands, and apply them by today's rules | replicas diverge as above. The first change of version 2 would have done it: a second copy of an admin command had an effect then, and has none now |
| replay the log with the old rules at the start, and store one new snapshot | the log's tail may be uncommitted, and a lagging replica gets old entries from the leader later |
| ask for a clean shutdown with a snapshot before upgrading | the released binary cannot be told to take one, and a crash is a normal way to stop |
| one `apply` with a branch for each old rule | every later change has to remember the branch, and forgetting it is silent |
| **keep the old types and rules, frozen, and upgrade the ledger at the first new entry** | 500 lines that repeat the old rules |

The last is built. Each command and snapshot starts with a version. The upgrade is a pure function of the old ledger, and happens
at the same log position everywhere. A new field costs one line in `v1/upgrade.rs`, which the compiler asks for.

The file needs no step of its own. An old log is marked in memory as it is read, and a node's first write has always replaced the
file by a rename, so a crash leaves one version or the other.

## Check
The frozen rules are a rewrite without `Arc`, so they could differ from the released ones. The simulator of ea96e91 recorded the logs
of 265 seeds, with 119,229 commands. The frozen rules reach the same last ledger in all of them. Two logs that between them hold every
kind of command are kept as tests. They are also encoded again, which catches a change to a type that both versions share.

## Old peers
No old protocol is kept, so nodes of two releases do not form a cluster. A failed handshake told an old agent only that the
"peer speaks another version". Both the feed and the admin protocol happened to have their refusal as variant 3 with one string, so a node
now sends that one frame, with what to do. An old node logs its peers' errors only at debug level, so the new nodes name it.

## The third layout
The state gained fields for spans, admission, the sink and abandoned minutes, but no old command changed its effect on the old fields. So the rules were not frozen
a second time, which would have copied about 700 lines. Only the snapshot's layout is. An old command is replayed by upgrading the state, applying it, and dropping the new fields again,
so every replica gives them their first values at the same entry. That copies the state for each old entry, once, at the upgrade.
Two recorded runs of 0.6.0's simulator and a digest of the old layouts guard this. The runs lack the rarer admin commands.
