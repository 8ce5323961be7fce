# What a tap's agents pass on

## Problem
Two losses show only after their agent has gone: [a light mirror's missing numbers](bugs/erspan-loss-across-agents.md), and [the drops that dumpcap reports at its end](bugs/takeover-discards-a-drop-report.md).
The cluster takes gaps only from the tap's present agent.

## Design
The spool directory has `.TAP.mirrors`, with each counter's last number, and `.TAP.gaps`, with an empty file for each late gap that the cluster may lack. The tap's present agent declares every such file, and removes it after a later commit.
A successor reads the numbers only once it has taken over. Before that they are stale, and frames that only its predecessor has seen would pass for lost.
The numbers are those at a batch's leaving, and are written after its gaps, so a kill between the two forgets nothing.

These options were weighed by reasoning. None but the chosen ones was built.

| Option | Outcome |
|---|---|
| Numbers in the cluster state, as for busy sources | It would cross hosts, but costs a Raft entry for each batch of each tap. |
| A gap from a session's last frame at every change of agent | Each takeover at a tap with an idle session would be a gap. |
| A gap for all of a pipe's time if its report is cut off | Each takeover would mark all records since the pipe began. |
| The agent signals dumpcap | It finds the pipe's writer only as root and on its own host, and would signal a process that is not its own. |
| Every replaced agent reads until its pipe ends | Only dumpcap is known to report then, and other pipelines would no longer end by themselves. |
| Only dumpcap's agent does | Chosen. |

## What remains
An agent on another host, or without a spool, inherits nothing. A gap can be declared twice, which marks nothing more.
