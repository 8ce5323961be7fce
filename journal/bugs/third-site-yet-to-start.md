# A third site that had yet to start let one full disk stop all commits

**Found by** an independent tester of the operator's tools.

**How it showed.** In a cluster of two sites, `add-node` declared a node of a third. Then the second site's only disk filled up. Nothing was committed for 48 s, and 3,862 records were late.

**Cause.** With three sites, a slow disk never excuses the second site. That count took declared nodes, which the fix of [H3](h3-voter-yet-to-start.md) had missed.

**Fix.** A site counts from the first start of one of its nodes. A third site that has run and is down still counts, since a cluster of three sites promises two for each commit.

**Cost.** None.

**Test.** `a_third_site_counts_only_once_a_node_of_it_has_started` in `crates/cluster` was seen to fail first.
