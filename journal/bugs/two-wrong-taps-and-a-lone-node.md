# Two taps with the same wrong clock outvoted a new lone node

**Seen.** An [independent review of the agent](../second-look-agent.md) started seven agents with various clocks before a new cluster of one node. Two that were an hour behind alike won the vote for 2 s,
and one's packets were counted at that time.

**Cause.** Two taps may outvote a lone node, whose clock may be the wrong one. But in two ways they could do so as a minority. Which of them that run met is not known.

- A tap voted a second after it first heard the node, and running agents take up to 3 s to connect. A node said that it awaited taps only for those that had run before, and taps heeded that only on its own host.
- A node passed on the first four taps' clocks, whatever the others said.

**Fix.** In its first 3 s, a node that hears a clock unlike its own awaits every declared tap. Until then, a tap casts no first vote that is in dispute.
The node passes on first the clocks that agree with its own vote, in which all taps count.

**Cost.** Where clocks disagree and no two nodes settle it, a tap begins up to 3 s after the node's start, not 1 s after hearing it. It holds its packets meanwhile.
Two wrong taps that really are the majority still win.

**Tests.** The three in `crates/cluster/src/node/clocks.rs`. The review's run was not repeated.
