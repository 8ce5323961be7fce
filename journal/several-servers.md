# Several ClickHouse servers

Full load is 17 TB a day in a table, and 11 to 13 cores of inserts. No one server takes that.

## What shares gave

Nothing that is safe. Two shares with one `--name` and two servers displace each other. With two names, each cursor lacks half of the
files: retention stops, and every search fails with "has not been shipped". `Distributed` tables were already [refused](shipping.md), since they double rows.

## Options

None but the last was built, so there are no figures for the others.

| Option | Why not |
|---|---|
| One cursor, and a target that routes each block | Workers that wait for one server soon stop all. Receipts, the comparison of blocks, refills and statements would each need to know servers |
| Split each file by a hash of the connection | SQL views would then work on each server alone, but not a NAT's legs. Blocks get N times smaller, or each shipper decodes every file |
| **A whole shipper for each server, in one process. A hash of its path gives each file to one** | Chosen |

A shipper gives another server's file a receipt with no blocks, without reading it. So retention, the search for lost files, statements, refills and late
gaps work as they did, and know nothing of servers. The price is N times the listings and receipts.

## What can go wrong with the list

| Mistake | Guard |
|---|---|
| Another order or number, for a shipper or a search | The table has its place as the constant column `spread`. `CREATE TABLE IF NOT EXISTS` settles it, and every reading of the definition checks it, so before each insert too |
| A refused list has already filled the new server | No table is created until all servers have answered and none objects. They are created in turn, which also catches one server under two names |
| The tables are dropped and made again on three servers, and the old receipts pass over files that are now theirs | The place is part of the cursor's name and of its mark |
| One server has never heard of a sink | A search compares the sinks that the servers have statements of |

## Adding a server

The list cannot grow. Its owner ships to a new database on the longer list, and lets the old one expire.

Growth in place needs a time from which the new count holds, on which all servers and all shares of all sinks agree before any of them sees a later file.
Files can appear with any time, an insert of a killed shipper can still be on its way, and a change that stops halfway leaves servers that disagree.
A jump hash with a time of hand-over in each old table's definition looked sound on paper, and was not built.

## Runs

All on chdb 26.12, since neither Debian (18.16) nor conda-forge has a recent server.

- Two shares and three servers, with 60 kills of a share and 20 of a server: the tables had the sink's records, each once.
- A cluster's sink of 159,726 records and three late gaps, on three servers: `records` printed the sink's lines, also with `--joined`, `--partial` and `--address`.
- Few files spread unevenly. 33 gave 93,041, 9,220 and 57,465 rows, and 43 gave 484,243, 829,382 and 574,223.
- The new tests failed when the merge, the comparison of sinks, the check of the place, the choice of a file's server or the cursor's suffix was taken out, one at a time.

The new table is often started with `--from`, and a search of its older range then looked empty with no word. Statements now carry that start, and searches note it.

## What each server kept for itself

An independent tester, a model, found that a late gap, `--from` and `--keep` held only on the servers that had heard of them.

| What | Now |
|---|---|
| Late gaps | A search reads those of all servers first, and marks every row with them |
| `--from` | The earliest of all cursors holds. It is registered before any server is asked, so a single target that is away gains too |
| Retention | A new table is created with the deleting rules of the others. Rules that move rows are not copied, since they name disks |

It also found that `records` dropped its verdict once `--limit` was reached, although a joined row may lack a piece. A sink's search then skipped its look for missing files too.
