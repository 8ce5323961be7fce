# `move-sink` took an emptied bucket for another cluster's

**Found by** a tester of this release's fixes, a model that wrote none of the code. No release had it.

**How it showed.** A bucket was emptied while the nodes were off. They [waited for `move-sink`](older-copy-of-the-sink.md), and that was refused, so nothing was published.

**Cause.** The [check for another cluster](move-into-another-clusters-sink.md) found the waiting nodes' own marks, and nothing that said whose they were.

**Fix.** The leader's present mark, which is random, shows that too. Another cluster's claim or hidden file still refuses the move. It costs one request in a move.

**Test.** The last assertion of `a_sink_is_anothers_unless_it_is_unused_or_shows_that_it_is_this_clusters`.
