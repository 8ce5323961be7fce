# A link's ranking counted a connection twice if its ports were reused

**Found by** a tester, a model that wrote none of the code.

**How it showed.** With `--config` and a slow bucket, 600 clients with two connections on one port had 1,320 lost segments for 1,200.

**Cause.** The open pieces were noted by their endpoints, one for each. The other counted again if it reached the sink meanwhile.

**Fix.** All of them are noted.

**Test.** `open_connections_are_ranked_with_the_records_and_count_once`.
