# Founding anew leaves a hole that no answer tells of

**Found by** a tester, a model that wrote none of the code.

**How it showed.** Three nodes lost their disks under running agents, and were founded anew on their sink. Reports lacked 2,677 of 15,118 connections, with no gap and no note.

**Cause.** The open connections went with the disks. Only `nodes/progress` showed that the old cluster had not finished, and the operator must remove that folder.

**Fix.** The leader keeps a list of the minutes that `admin abandon` would mark if all disks were lost, in `.at-stake`. A founder marks them so. `records` now notes such minutes too.

Marking the last minutes at every founding would spoil those of a cluster that had finished. The taps' health samples come only every 10 s, so they cannot tell the two apart.

**Test.** `a_cluster_that_is_founded_anew_tells_of_the_connections_that_the_last_one_held_and_of_no_others`.

**Cost.** One more small file, written when the list changes: a few times a minute under steady traffic.

**Still open.** If the agents lose their packets too, the time until their new start is no gap, like that before any first start. The list is also as old as the sink's last write.
