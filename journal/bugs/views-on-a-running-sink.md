# The SQL views counted a connection twice while the sink grew

**Found by** an independent tester of the clients and connectors.

**How it showed.** On a running cluster's sink, 3 of 10 queries of DuckDB's `connections` had over a hundred connections twice.

**Cause.** The view scans the sink several times, and each scan lists the files anew. A later piece that arrived between two scans passed for a
connection of its own. ClickHouse's view had the same fault, which only the new test showed.

**Fix.** The connections with later pieces are found once for each query, and a later piece that is not among them is left out. A file counts as
version 1 only if its schema has been seen, so a new file is not taken for one. In ClickHouse only a scalar subquery is shared between views, so the
set is an array of hashes.

Turned down: listing the files when the views are defined would hide all later files from a long session.

**Cost.** None. A bitmap came first, which a tester of the fix found 4 to 7 times slower. It measured 3.0 s for the array against 4.7 s before the fix,
on 8 M records, and no change in DuckDB.

**Tests.** `the_views_count_a_connection_once_while_its_later_piece_arrives` failed before the fix, and again with only DuckDB's view fixed.
