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

**A sink that is away during the move** got no note. A cluster of one now refuses that move, unless the operator says `--old-sink-is-gone`, and writes the note before it answers.
A larger cluster needs neither, since its old sink has the marks of nodes for which an old disk waits. A refusal with no way round was tried first, and would have left a cluster with a dead sink no cure.
If that word is false, or a copy of the sink from before the move is restored along with the disk and the file, [no observer can tell](../last-rows.md#no-observer-can-tell).

**Tests.** `a_sink_that_the_cluster_has_left_vouches_for_no_disk_until_it_moves_back`.
