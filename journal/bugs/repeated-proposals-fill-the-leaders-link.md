# After a site cut, repeated proposals filled the leader's link

**Found by** a model, in the [runs with 21 nodes](../21-nodes-on-one-machine.md), once the load left processor time to spare.

**How it showed.** After a cut of 20 s on half-full links, the cluster fell further behind until the feeds ended. The leader stepped down again and again, sound nodes were fenced for outdated copies of the state,
and records took up to 74 s.

**Cause.** A node repeated its commits every 0.5 s until its own copy of the state showed them, also those that the leader had confirmed. Each new proposal held the earlier commits in flight too, and went beside those under way.
The leader sent every one to all 20 other nodes. That delayed their copies, which brought more repeats. With twice the usual commits, the leader's entries grew from 0.45 MB/s to 4 MB/s, on a link with 3.4 MB/s to spare.
The simulator's Raft takes no room on any link, so it never showed this.

**Fix.** A node has one proposal of commits and uploads under way, and the next leaves out what the leader has confirmed (`node/src/driver/advances.rs`). The entries then took 1.2 MB/s, and the leader stayed.

**Cost.** A commit that is ready while another proposal is under way waits for that one's answer. It was not measured.

**Test.** `a_slow_leader_gets_each_commit_once_and_in_order`, and the runs.
