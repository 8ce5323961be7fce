# Nodes went on in an older copy of the sink, or took the real one for such a copy

**Found by** an outside check by a model that wrote none of the code. Three of the cases were known issues.

**How it showed.** Nodes published to a restored backup if it was a bucket, lacked `nodes/*.serial` or only their last second of files, or if `sink-serial` could not be read.
One flipped bit in that note made a node refuse the real sink for good.

**Cause.** Anything missing or unreadable passed. The note had no checksum, and was written only after the number had been raised. A bucket had no number, since a write that arrives late would lower it.

**Fix** (`crates/cluster/src/sink_identity/serial.rs`).
- The number is in a file's name, and the highest counts. So buckets have it too, and a write that hangs can be given up.
- The note gets each file's path before the file counts as published, and the check looks for those files. Raising the number first would do the same, but would hold each upload's place
  for two more requests to a sink that may be slow (reasoned, not tried).
- A sink that lacks the number or those files is *unproven*. A node that already publishes can vouch for it. Otherwise the operator must.
- A node that misses its files objects in its answers, and while none publishes the others wait. Without that, the test of a copy that lacks only the last files still failed: only one node could tell.
- The note is a checked state file with a spare, so a lone node outlasts damage to one.

A tester of the fix, also a model, found two faults in it. A node that had not looked yet answered with no objection, and a missing answer counted as none, so the others went on in 3 of 19 starts.
And a node that was off until its last files had expired objected to the sound sink. Now a node looks before it answers, the first to begin wait up to 2 s for all answers, and files that are gone for their age are not missed.

**Cost.** A field on the wire. Two small synced writes to the data disk for each batch of published files, and two for each raise. A bucket gets a listing, a write and a deletion from each node every 10 s.
If `nodes/` is removed while all nodes are off, they wait for `admin move-sink`.

**The files of a node that is off.** The others went on in a copy that lacked only those. Now the cluster state keeps the path of each node's last record file, and every node's check looks for up to 24 of them.
That also covers a note that is behind, for which a node waits at most 0.2 s. Those requests are made at once. Summaries are left out, since the manual lets the operator delete them.
A sink with no record file at all passes this look, since a lifecycle rule may have emptied it. The test is `nodes_publish_nothing_to_a_copy_that_lacks_only_the_files_of_one_that_is_off`, which was an expected failure.

A tester, also a model, found that this stopped a sound cluster whose loader had deleted those files and left an older one. Now a missing file counts only while its node does not answer, since that node's own number
tells the two cases apart: `a_node_goes_on_after_a_restart_although_a_loader_has_taken_its_last_records`.
A rerun of the tester's script still failed by the earlier rule: the loader had deleted a file from a node's last second, for which no number stood yet. A copy that lacks that file has the same bytes.

**Tests.** The three `nodes_that_restart_in_…` in `tools/sim/src/marks.rs`, which were expected failures, `a_node_whose_serial_number_has_expired_…` there, and those of `crates/node/src/sink/serial.rs`.

**A cure for the loader was built and not kept.** `experiments/traces-of-published-files.patch`, on 64a17761, leaves an empty trace of each file until the number stands for it. Its expected failure passed.
But two tests of swapped sinks failed on its new event, and no tester had tried it. It changes every upload, and a copy that has a trace without its file would pass for current, which is worse than this stop.
