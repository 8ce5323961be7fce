# Agents obeyed a retired node

**Found by.** A tester, a model that wrote none of the code.

**How it showed.** Of four nodes, n4 was drained, retired and taken out of every file. Its host then founded a trial cluster of one, with its old key, an empty disk and a sink of its own.
If the trial declared other taps, all three running agents exited. If it declared the same ones and started while the real nodes were off for 12 s, it acknowledged 93,018 of 461,277 packets, which the real cluster never got.

**Cause.** An agent never forgot a node, and believed every node that it reached. Nothing on a feed's link told two clusters with one authority apart.

**Fix.** A node begins each link with its cluster's number, and the agent follows one cluster (`tap_buffer/roster.rs`, docs/taps.md). It drops a node that a newer list of that cluster lacks.
Any list brings a node back, so a cluster that returns to an older state is still reached. That worry had kept [the waste of sockets](growth-in-soaks.md) open.

Two simpler rules were turned down by reasoning. Never to change clusters would end founding anew under running agents. To change whenever the old cluster is away would lose the packets in a reboot, as here.

**What an agent cannot know.** One that starts while only a retired node of its own file answers follows that node, until most of the file's nodes answer for another cluster.
A cluster on a member's key that is alone for a minute is taken for one that was founded anew.

**Test.** `tap_buffer/tests/roster.rs`, and `a_running_agent_follows_a_cluster_that_is_founded_anew` for the sound case.

**Cost.** An agent that reaches only half of its file's nodes or fewer says hello 1.5 s later. A cluster that is founded anew on so few waits a minute for running agents.
