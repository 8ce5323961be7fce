# The slowest servers vanished from a long report

**Found by** an outside check, by a model that wrote none of the code.

**How it showed.** Five servers of 400 ms headed a report of 180 minutes, and were absent from one of 181, with `error_pct` 0.
A tester, also a model, then showed that 2,000 servers with equal failures gave no row and no note.

**Cause.** A digest has room for as many servers as one minute. A full table kept the leaders by summed RTT, but the report ranks by the mean. Equals were dropped together, and only the rows that stayed showed that others had gone.

**Fix.** A ranking reads a digest only if that has dropped nothing. A full table also keeps the leaders by mean RTT, in workers, roll-ups and readers alike. A hash of the address breaks ties. A note gives the most that an unlisted server or prefix can have.

**Cost.** On a busy network, a long report by server or prefix reads one roll-up a minute, where it read one digest a day. A pruned table has up to 128 more rows.

**Test.** `the_slowest_server_leads_among_any_number_and_digests_change_no_ranking`, `servers_and_prefixes_that_all_fare_alike_still_have_rows`.
