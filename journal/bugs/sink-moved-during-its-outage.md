# In a rolling move away from a sink that was down, the last node published there

What is open below was closed by [stating the founding and the sink](../stated-sink.md), which replaced the guesses described here.

**Found by** an independent tester of the operator's tools.

**How it showed.** Three nodes were restarted one at a time on a copy of a sink that was down. The old sink returned before the last node's turn.
That node published there, and 7,708 of 517,765 acknowledged packets never reached the new one.

**Cause.** A node asked whether the others see its mark only at its start and [after a fencing](sink-moved-while-a-node-is-away.md).

**Fix.** A node whose sink has failed for over 5 s publishes nothing until it has written a new mark and asked. If more answers lack the mark than see it,
and one of those nodes publishes, it logs that and keeps asking. It does not exit. Without answers it goes on, unless it was denied before.

**Not chosen.** The doubt that follows a fencing. No node would be sure after an ordinary outage, so the only one that can reach the sink could not publish.
A right node could exit, and every failed request would stop publishing.

**Cost.** After such an outage, publishing waits for up to half a second, and for one write and one read of the mark. It waits 2 s more if most other nodes hang.
A write of the mark that hangs holds up the node's publishing, on S3 until `AWS_TIMEOUT`.

**What it could not see.** A node that did not notice the outage did not ask, such as an idle one on S3. And a write that hung all through it counted. Both ended with the
[review at each other node's boot](sink-moved-while-a-node-is-away.md): the idle node stops, and a write counts only if its node may still publish when it ends. The file is then left in the old sink, and published again by
another node. The tests are `a_node_that_never_noticed_an_outage_…` and `a_write_that_lasted_while_the_others_moved_…` in `crates/node`.

**Still open.** A tester of the fix let the old sink return when one node of three had moved. The other two confirmed each other, and 44,741 of 282,275 packets
did not reach the new sink. The moved node exits. These nodes see just what they would if one had been given a wrong sink, and must then go on. So no fix is possible, short of a command by which the operator names the sink.
`a_sink_that_only_some_nodes_have_left_in_its_outage_…` is expected to fail.

**Tests.** `a_node_publishes_nothing_to_a_sink_that_the_others_left_…` in `crates/cli`, which fails with the old program, and `agreement::tests` in `crates/node`.
The tester's script now finds every packet in the new sink.
