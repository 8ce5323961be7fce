# `restart safe` for a tap's only relay

**Found by.** A tester, a model that wrote none of the code.

**How it showed.** A tap's ways to two of three nodes were dark, and the third relayed both links. `status` said `restart safe`. A reboot of that node lost 44,846 of the tap's 83,063 packets.

**Cause.** A relayed link passed for hearing the tap. Only the agent knew of the detour.

**Fix.** Each heartbeat says whether its link is relayed, and each node reports those taps. A restart or a retirement needs a node that stays and that each such tap reaches directly.

**Test.** `restarts_and_retirements_need_the_same_of_the_nodes_that_stay`, and `a_relay_may_be_restarted_if_another_node_can_stand_in_for_it` for the sound case.

**Cost.** A field in two messages.
