# Writes to a sink's directory that never returned stopped publishing, or filled a node's memory

**Found by** an independent tester of the core.

**How it showed.** Writes hung for 20 s and never returned, as on a dead mount that is then replaced. No node published again until it was restarted, and none warned.
If only one node's writes hung, it kept a thread and a whole file for each: 264 MiB of a budget of 160, and 217 threads, after 200 s.

**Cause.** A write to a directory had no time limit. While its file was in the outbox it kept a place among the uploads. Once another node had published the file, the next write began.

**Fix** (`crates/node/src/sink/hangs.rs`). A request to a directory is given up after 10 s, or longer if recent ones were slow. That is an outage like any other: the node warns, and soon tries only its mark.
A write only borrows its file, so giving it up frees the memory. Its thread stays. So the limit doubles up to a minute, and is then an eighth of the time that the sink has hung, which costs about
55 threads for a day. At 256 the node makes no more requests, and says to restart it. The leader's upkeep has one thread, and starts anew when a hang ends.

An independent tester of the fix saw in the code that reads of other nodes' marks were left out. A node that cannot confirm its sink asks every 30 s, which would have used up the 256 threads in two hours.
That was never seen. A fix that read no mark during a hang was undone: another tester showed that a sound node then published nothing after its restart, if only the others' writes hung. 4,515 records were late.

**Suspected** by that tester, and not reproduced: a hang that catches a request of the upkeep and no other starts no new upkeep. Health samples and roll-ups would stop until the leader changes.
A dead mount is no such case unless it is replaced within a second, since the directory is probed that often.

**Cost.** A file is copied once more, 256 KiB at a time. A replaced mount is found only when the present limit is over. A directory that turns slower than 10 s a write is taken to be down until the limit has caught up.

**Measured.** The first case empties its outbox within 21 s of the repair, with a warning on every node. In the second the node peaks at 71 MiB, and has 39 threads after 200 s.

**Tests.** `a_node_warns_of_writes_that_never_return_…` in `crates/cli` fails with the old program. `a_write_to_a_directory_that_is_given_up_…` in `crates/sink` and the one in `hangs.rs` test new code.
Syncs were made to hang by a preloaded library; no real NFS was tried.
