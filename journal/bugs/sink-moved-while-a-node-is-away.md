# A node that was away while the sink was moved published to the old one

What is open below was closed by [stating the founding and the sink](../stated-sink.md), which replaced the guesses described here.

**Found by** an independent tester of the operator's tools.

**How it showed.** One of five nodes was cut off or paused while the others were restarted with another sink. On its return it got shards again, and 15% of all records went to the old sink. Nothing said so.

**Cause.** A node asked the others whether they see its mark only once in each process.

**Fix** (`crates/node/src/sink/review.rs`). The others can leave a sink only by a restart or in an outage. Each process remembers the marks that it has found, and forgets them after a long outage.
A node that learns that it was fenced, or that another has booted, holds its uploads and asks whether the others remember it, or it them. That takes a round trip, and no request to the sink.
- After a fencing it goes on if those that do are most nodes, counting itself. Otherwise it leaves a new mark and asks as at a start. If the others twice fail to see it, it exits.
- After another's boot it stops if more answers lack it than know it, and one of those nodes publishes. It then asks about a new mark, as [after an outage](sink-moved-during-its-outage.md), and never exits.
  A node that starts with a wrong sink never publishes, so it stops nobody.

**Failed attempts.**
- Asking the others to read the same mark again. It passed a test with an empty new sink, but a copy of the sink has that mark too.
- 0.5.0 wrote a new mark after every fencing. With a store that takes 3 s a request, the node then published nothing for over 6 s. The refused uploads also closed its window, and 43 to 84 of 6,707 records
  were late. Where reads are cached, two stale ones would have ended a sound node. And a node that returned before it was fenced was not asked at all.

**Measured.** With that store and one node paused for 6 s, the worst delay is 22.3 s in three runs of four, as without a pause, and 24.7 s in the other. Beside them 0.5.0 had 26.7 to 28.7 s.
Neither had a late record in those runs.

**Still open.** Until a node hears of its fencing or of a boot, it can put a file that it holds in the old sink. That is lost only if the other holder has not published it first. So the manual says to end every old process.
`a_node_that_has_not_heard_of_its_fencing_…` in `crates/cli` is expected to fail. There no other node answers, so the node sees just what it would if they had died and the sink were back. It must publish then, since its copy
may be the last. Only an answer before each write would close this, and a cluster without a quorum could then not empty its outbox.

**Cached reads** are open too. Its fixer found that by reading, the test in `review_tests.rs` is expected to fail, and no fix has been tried.
A node that most others do not remember, as at a start, needs a write and a read. If the others' mounts twice show its earlier mark, it exits although its sink is theirs. Nothing is lost.
The answers are those of a wrong sink, which must end a node at its start. A new file name for each mark would get past most caches, but changes the sink's layout. See `cached_reads_do_not_end_a_node_…`.

**A mount that was swapped for a copy of the sink within 5 s,** under a running node, went unnoticed, and that node published to the copy. Its fixer found that by reading. The copy has the marker and every mark, and the others remember the node.
Now a node looks at the marker's device, inode and time of change after each upload. If they are not those that the others consented to, it keeps the file and asks about a new mark, as after a long outage.
The time is there because a new mount can get the old one's device and inode. A block-level clone that keeps all three still passes, and a file system that changes them at every look would get no file accepted.
It costs one more look at the marker for each file, and a new mark after each remount or `touch` of the marker. Files in flight lie in the copy as well.
`a_mount_that_is_swapped_for_a_copy_…` was an expected failure, and passes unchanged. `a_node_goes_on_in_a_copy_…` shows that a swap under all nodes stops none for good. With three real nodes and one's link to the sink turned to a copy, the sink got all 600 records, and 410 with 0.5.0. No real mount was tried.

**Cost.** Each boot holds the other nodes' uploads for a round trip, or for some seconds if most of them hang. If all others die within that round trip, the uploads wait until one is back; `crosstap_node_sink_up` stays 1 meanwhile.
That is meant: the boot may have been on another sink, and a cluster with one running node of several commits nothing, so its records are late anyway. `a_node_that_hears_of_a_boot_and_then_from_nobody_…` tests it.
The wire changes.

**Tests.** `a_node_that_was_away_while_the_sink_was_moved_exits_when_it_returns` in `crates/cli` fails without a new mark. `a_node_that_returns_before_it_is_fenced_…` was an expected failure, and passes unchanged.
The others are in `crates/node/src/sink/review_tests.rs`. Three of them fail if the old behaviour is put back, and two guard against a review that is too strict or too lax.
The first question about a new mark is given twice the time of its write. `a_node_whose_mark_was_slow_to_write_…` was seen to fail if that time is not passed on.
