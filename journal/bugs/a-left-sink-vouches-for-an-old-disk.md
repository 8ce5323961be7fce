# A sink that the cluster had left vouched for an old disk

**Found by** an independent check of the promises.

**How it showed.** A cluster of one voter moved its sink, and grew to three. After a power cut the first voter came back on its first disk and file. It found its own mark and
no other in the old sink, and acknowledged packets as a second cluster. A real voter then exited.

**Fix.** Each node leaves `nodes/CLUSTER.N.moved` in every earlier sink, once move N is committed. It tries at each start too, and for as long as that sink is away.
An only voter whose log knows of fewer moves waits. One whose log knows of them reads its log's sink, where later voters have their marks.

| Option | Why not |
|---|---|
| Remove the marks | The node would advise creating its mark, and a second cluster could be founded there |
| A note without a number, which a move back removes | A node that is behind could write it again, and a copy or a second path would put it in the present sink |
| The leader writes it before the move | A move that then fails would leave an only voter waiting |
| Mark later voters in earlier sinks too | Those are less likely to be there by then |

**Cost.** If a copy of a one-voter cluster's directory moves its sink, as `up` does by itself, the original waits at its next start. Its message names the file to remove.

**Still open.** An old sink that no node could write to, or a copy of it from before the move, vouches as before.

**Tests.** `a_sink_that_the_cluster_has_left_vouches_for_no_disk_until_it_moves_back`.
