# H15: with 65,535 shards, one crash stalled commits for 18 s

**Cause.** For each shard that it loaded, a node went through all its shards several times: to choose a worker, to sum up the worker's progress, and
to see whether a commit was due. Releasing shards and reviewing a wait searched lists for each shard too.

**Fix.** The node keeps its counts, committed positions and moving shards at hand. A worker adds a loaded shard to its last report. The lists are sets.

**Cost.** None known.

**Test.** `loading_a_shard_looks_at_no_other` covers the worker. The time of a whole failover is not tested in CI; with 65,535 shards it was under 8 s, with no late record.

## Again, in 0.6.0

**Found by** rerunning this bug's script. The failover took 3.0 to 5.5 s on 0.5.0, in five runs. With the later fixes it took 5.5 to 8.8 s, and in about half of the runs the two nodes fenced each other and did not recover within the script's time.

**Cause.** No step is quadratic. With 65,535 shards the work that a node does for every shard or delta each second, on the thread that also answers, leaves too little for a failover. The fixes had added to it.

**Attempts.** A hash set for the survey of the disk gained nothing that showed. Surveying more rarely beyond 10,000 shards is kept (`surveys_are_rarer_with_very_many_shards`), but one run of three still stalled.

**Fix.** `init` refuses over 16,384 shards. With that many the failover took 1.8 to 2.6 s in six runs. `a_new_cluster_cannot_have_more_shards_…` tests the refusal.

**Open.** A cluster whose file has more still starts, and is worse off than on 0.5.0. Only real processes under load show that, and not in every run, so no test does.
