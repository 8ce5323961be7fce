# `analyze` times fetched packets whose times are stand-ins

**Found by** `fetched_packets_give_the_clusters_counts_and_missing_taps_and_times_are_named`, which failed now and then.

**How it showed.** One connection's `rtt_min_us` was higher or null in the cluster's record, and not in `analyze`'s of the same packets. With 16 runs at once on four busy cores, 1 of 32 failed, with 8,561 µs and 8,518 µs.

**Cause.** A control frame overtook a packet in the test's pipe, so the agent gave the packet a stand-in time, from which the cluster rightly takes no round trip. `packets` wrote that as a comment, which no reader looked at. So `analyze` timed the packet, and its figure was the wrong one.

**Fix.** The pcapng reader knows the comment, and so does the splitting of a file by interface. Files that 0.9.0 fetched have the same words. The cluster test is unchanged.

**Test.** `a_time_that_a_fetched_file_calls_a_stand_in_stays_one`. With every 23rd packet of the cluster test held until a control frame had passed, 8 of 8 runs failed with 0.9.0's `analyze`, each with a null, and none of 8 with the new one.

**Cost.** One more look at the options of a pcapng packet that has any.
