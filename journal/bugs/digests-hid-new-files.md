# Digests hid files that were copied in, or published after `reset-time`

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** After a reset, a report of four hours gained none of 19,270 new packets. That it missed copied summaries was a known issue.

**Cause.** Reports trusted a digest until someone withdrew it. Nodes did so only for minutes that were 15 minutes old, and a copy not at all.

**Fix** (`crates/sink/src/digests.rs`). A digest's name has the checksum of its sources' names. A report lists the minutes, works out the name that each digest would get now, and takes only those.
The check of a tap's name, and a look-up's note of pauses, still read digests unchecked, since a look-up that stops early must not list the whole sink.

**Cost.** A long report lists every summary in its range: 6 M names for a week at full load. A report of one day, in a directory padded to 906,000 names, took 1.2 to 1.7 s in three runs,
with a development build on four busy cores. A bucket was not measured. It needs a request for each 1,000 names, 16 at a time.

**Without the listing** (`crates/sink/src/stamps.rs`). In a directory, the writer notes a stamp of the inodes and times of change of a digest's folders, and a report lists only hours whose stamps differ.
A week of 10,080 minutes then took 272 reads of folders, for 20,897. With that sink's few names the times were alike: 0.16 to 0.28 s for a development build, and 0.15 to 0.23 s for the earlier release build, on four busy cores.
A week with full load's names was not timed. A bucket has no such stamp, and still lists them all.

**Tests.** `a_long_report_lists_just_the_hours_whose_folders_have_changed_…`, `a_long_report_counts_a_summary_that_was_copied_into_the_sink`, which was an expected failure, and `a_long_report_reads_just_the_digests_whose_files_are_unchanged`.
