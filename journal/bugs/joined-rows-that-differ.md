# `records --joined` and DuckDB's view gave different rows

The check of the promises found both.

**The worst link.** In 8 of 100,943 rows DuckDB named a `lost_between` where the others gave null. The piece with the most loss had lost
only SYNs, which name no link, and `arg_min` passes over null values. It is now `arg_min_null`. Test:
`the_views_join_version_2_as_the_look_up_does`, whose pieces now include that case.

**Across an upgrade from ea96e91.** `records --joined` gave 44,670 rows for 37,751. It finds the end of version 1 by reading one file of
a minute. All of version 1 lay in the upgrade's own minute, where a newer file sorted first, so nothing was joined to it. In the minute
after the last old one that the search finds, it now reads one file of every writer. Test:
`version_1_is_found_behind_a_newer_file_of_its_minute`.
