# H15: with 65,535 shards, one crash stalled commits for 18 s

**Cause.** For each shard that it loaded, a node went through all its shards several times: to choose a worker, to sum up the worker's progress, and
to see whether a commit was due. Releasing shards and reviewing a wait searched lists for each shard too.

**Fix.** The node keeps its counts, committed positions and moving shards at hand. A worker adds a loaded shard to its last report. The lists are sets.

**Cost.** None known.

**Test.** `loading_a_shard_looks_at_no_other` covers the worker. The time of a whole failover is not tested in CI; with 65,535 shards it was under 8 s, with no late record.
