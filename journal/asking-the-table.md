# Asking the table which blocks it has

**Problem.** Release 0.8.0 guessed from a few *witnesses*, one row of each of the latest blocks, whether a table had gone back, and then shipped everything again. Testers, which were models, broke that in both directions.

| Fault | Seen |
|---|---|
| A shipper that started while a day was detached shipped it again | 5,732 rows for 4,293 |
| So did a running one that was denied `system.detached_parts` | 2,000 for 1,000 |
| Replicas behind one address, and a `Distributed` table, both imitated | 1,036 for 828; up to 4,000 for 1,000 |
| A TTL rule with `WHERE` hid a restore | 2,840 of 5,710, with status 0 |
| Witnesses are rows' keys, so real addresses stood in `crosstap_progress` | beside a table with pseudonyms |

[More of the kind](bugs/after-a-restored-table.md) had each got a detector of its own.

## What is missing

Receipts now name their blocks, and the projection `by_batch` lists those of the table. A prototype listed the 200 blocks of 40 M rows in 25 ms, and stayed right through a `WHERE` rule, an erasure and an exchange.
Fewer rows prove nothing, since rules and erasures take some. More rows than were sent prove a double. Each day has a *tally*, its numbers of blocks and rows and the exclusive or of their ids. A day whose tally has not changed is not read again.

A block that a `WHERE` rule has wiped out looks like one that a restore has taken. So while the block is there, the shipper asks when the rules will delete its last row, and notes that.

## What to do about it

| Option | Outcome, by reasoning |
|---|---|
| Send a missing block again, unless parts are detached; drop days by a command | It was the plan. It undoes each erasure that takes a whole block, and doubles rows if a restore pauses for longer than the shipper waits. Both were known faults |
| Tell a restore from a drop by the order of insertion | A restore takes the last blocks. So does dropping the newest day, and a shipper that goes on puts later blocks behind the hole. It is the witnesses' guess again |
| Read `system.mutations` and `system.part_log` | They need more rights, are bounded or optional, and are restored with the server |
| Report it, spare its file, and let the operator say which it was | Chosen. Neither mistake can be undone, and waiting costs only room in the sink |

The cost is that a restore no longer heals by itself, and that dropping days by hand takes a command.

## What a search knows

| Option | Outcome, by reasoning |
|---|---|
| Each day's number of blocks in the statement | Another sink's later inserts hide a restore |
| A table of receipts | Needs new rights for every searcher |
| Each day's list of blocks, as a row of `crosstap_progress` | Chosen. The search makes the shipper's own comparison, and reads a list only if its day's tally has changed |

Statements are keyed by sink, and a search judges each. A sink's id comes from its cluster's marker or its place, so that a new cursor replaces the old one's statement.

With a day of 900,900 blocks, as at full load, in a development build on four busy cores: a search took 0.22 s while the day's tally was unchanged. Once it had changed, fetching both lists took 2.2 s, and letting the server pick the absent blocks 0.45 s.
A run of `--once` took 17 s and 490 MB to compare that day. So a follower pauses for four times as long as its last round took.

A tester, a model that wrote none of this, found six faults in the first version. A table that was restored at a new address got a new cursor, which knew nothing of its losses and drops: 7,091 of 8,540 rows passed for whole. A new cursor now copies the receipts of one whose blocks the table has.
`--accept-missing` forgot a day that was only detached, so that its later loss went unnoticed. It now refuses, as `--refill` does.
And a table that the shipper had just created was refilled unasked, which seemed safe. But the usual restore begins with `DROP TABLE`, and the backup's parts came on top: 9,584 rows for 5,291. That exception is gone.
Blocks of 0.8.0 whose files had expired were not watched, on the belief that only files could name them. The table can, so an upgrade takes in all that it has. A user who was denied `system.detached_parts` could still send a block's first token, which `DETACH` frees: 4,308 rows for 2,854. That right is now required. Last, a shipper that began in an empty sink did not miss [that sink's first files](#the-oldest-files).

## Replicas

Replicas share their tokens, so only a block's further tokens can double it: a replica that is behind says that it lacks the block.

| Option | Outcome |
|---|---|
| Refuse replicated tables | Built first. It broke sites that ship to one server of several, as the manual allowed |
| Guard each insert with the server's id, or with an HTTP session | Not needed. It matters only who says that a block is absent |
| `select_sequential_consistency` | Chosen for `SharedMergeTree`, for which ClickHouse documents it. For `ReplicatedMergeTree` it covers only quorum inserts |
| Keep to one server's answers, and believe an absence once `system.replicas` shows that it has caught up | Chosen. In the server's source that status reads the queue before the log, so it takes two answers |

The engine that the tests run has no replicas. Both ways were tried only on imitations.

## What stays

The cursor still notes its target, with the server's id, but only so that two shippers to different targets do not use it at once. The marks in `lost/` stay for files that left the sink before any block of them was sent, which no table can know of.

## The oldest files

Readers take all before the oldest file for expired, so 4,274 of 5,710 records passed for whole once unshipped days had been deleted. The plan was to note the minute up to which all was delivered, and to doubt all between that and the oldest file.
That would fail every sink whose delivered files are deleted during a quiet time. The cursor instead notes up to where all is accounted for, and audits the later minutes as if none could have expired. Summaries, and the commits that files name as the one before them, then show exactly which lack a receipt.
Only where neither is left, as before a file of `analyze`, is the whole stretch doubted.

**Tests.** `oldest.rs`, `replicas.rs`, `restores.rs`, `tables.rs`, `ttl.rs` and `released/` in `crates/cli/tests/cluster/shipping`.
