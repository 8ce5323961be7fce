# L4: a node published to a sink that it had never checked

**Seen.** A node with a wrong S3 prefix started while S3 gave errors. Afterwards it published 616 of 1,870 records there.

**Cause.** The check that all nodes share one sink ran once, at the start, and passed if the mark could not be written or no peer answered.
Any one peer's word was enough, so two wrong nodes would also have convinced each other.

**Fix.** A node publishes nothing, and as leader keeps nothing up, until the check has passed. It repeats it twice a second until then, and exits if it fails.
A peer now says whether it has passed the check itself. One that has decides. While none has, most of the nodes that are up must agree.

Asking every member was wrong: a cluster of one that restarted before an added node's first start would not publish. It asks those
that commits count on.

The first fix gave every answer 2 s. A sink that took 2.2 s for a request was then never confirmed, and a restarted cluster published
nothing. Each round now waits twice as long as the last one took, up to 30 s.

An independent review then saw from the code that a sink with over 30 s for each read was still never confirmed. A read now goes on after its answer is due, and if it
finds the mark, that answers the next round at once. Waiting without a limit would have let one hung peer hold up every round. A wrong sink that is this slow is
never confirmed, and its node warns but does not exit. `crates/node/src/mark_reads.rs` has the test; no real sink was made that slow.

A marker in S3, like a directory's, would not do. Released sinks have none, and a wrong node of a new cluster would make its own.

**Cost.** A node that restarts publishes only once a peer can read the sink; a commit needs a peer anyway. A wrong node that started in an outage
fails over when that ends. If most nodes have the same wrong address and no right one is publishing, they win, and the others exit.

**Tests.** `a_node_that_starts_in_an_outage_publishes_nothing_under_its_wrong_prefix` and `nodes_confirm_a_slow_sink_…` in `crates/cli/tests/cluster/sink.rs`, and the
rule's in `crates/node/src/agreement.rs`.
