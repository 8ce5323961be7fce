# `status` dated a file by its second upload

**Who found it.** The [check of the promises](../promise-check.md): with nodes that crashed over and over, the worst delay in `status` was 2 to 3 s above the sink's.

**Cause.** A node uploaded a file and died before the cluster state knew. Another uploaded it again, and that time counted. After an outage of all nodes, records that had been on time were counted as late.

**Fix.** A node that uploads a file of another node or epoch asks the sink when it was written, before and after. The difference is on one clock, and is taken off the delay.
On S3 the first question goes beside the upload, so that it delays no record.

**A first form failed** in the crash loop, with 20.7 s for 18.9 s: the second uploader died too, and the third saw its time. A directory's file now gets its first time back.

| Worst delay: in the sink, in `status` | Before | After |
|---|--:|--:|
| A node lives for 1.5 s at a time | 19.3 s, 21.7 s | 19.4 s, 19.4 s |
| Nodes die as they rename files | 20.2 s, 22.2 s | 20.2 s, 20.1 s |

**Cost.** One to three more requests for each such file. S3 gives whole seconds and keeps only the last time, so there a third upload is dated by the second. A node's own retry
after a lost answer still counts by its later time. S3 was not tried.

**Tests.** `a_file_that_was_in_the_sink_when_all_nodes_failed_is_not_late_for_being_uploaded_again` in the simulator, and `a_file_that_is_written_again_tells_how_long_it_has_been_there`.

**CI then failed** on that test, by exactly 1 s in the worst delay. A node's own upload had arrived, and only its answer was lost. A retry is now
dated in the same way.
