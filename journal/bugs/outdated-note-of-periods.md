# A leader swept by a node's earlier period of retention

**Found by** a tester, a model that wrote none of the code, by reading.

**How it shows.** A node restarts with a longer period, but cannot write to the sink, or the sink is restored from before that. The leader still has the shorter period, finds the node's earlier `nodes/NAME.keep`, and deletes what that node would keep.

**Cause.** The note did not say which start it was of.

**Fix.** It holds the nonce of the node's last boot, and counts only while the cluster state has the same.

**Cost.** A sweep within a second of a node's boot deletes nothing, and the next comes 10 minutes later. A node that dies in that second holds retention back until it is back or retired.

**Test.** The last assertion on `longest_of` in `crates/report/tests/report/retention.rs`.
