# One verdict on a lost direction

## Problem
In 0.9.0 each node judged a [lost direction](darkness-that-stays.md) from its own shards, in its memory, and "found" was final. For a part of a tap, finding
nothing for 8 s counted as found. Testers, models that wrote none of the code, showed four ways to about a thousand whole and wrong records each
([the bug](bugs/lost-direction-near-another-fault.md)). In all four the evidence was missing or spoilt, and the rule took that for a change of route.

## Who holds the verdict
| Option | Verdict |
|---|---|
| Each shard's delta | It outlasts a restart, but one shard has too few connections to judge, and shards would disagree. Reasoned |
| The agent, told by the nodes | The agent's notes outlast it already, but several nodes would tell it different things. Reasoned |
| Any node proposes a verdict from its own count | With 42 nodes that is 42 chances of a false alarm in each count, each from a small sample. Reasoned |
| The leader adds up counts from reports | It needs a second path beside `analyze`'s, and loses its sums with its office. Reasoned |
| **Counts are Raft commands, and applying them judges** | `Verdicts` is one type for the cluster state and for `analyze`. A count that is lost costs 4 s |

The judge's rules are now rules of the state machine. A release that changes them must do so with a new version of the log.

## What is evidence
The rule for a whole tap needs nothing from before the loss, and stays. For a part there is now no default of "found":

- **Its open connections** go on with the direction at another tap, or without it. The old test for a move, under 1.5 sightings a packet, failed beside a tap in
  series. The new one asks that no packet can have been at all of the direction's taps. Fewer sightings than taps, but more than that, is a tap that misses packets.
- **New connections at its partners.** The first count learns which taps' traffic had its replies here, in the 10 s before the loss. A reply is here, elsewhere or nowhere.
  The direction is found if so many have left that their lack would show, and it does not show. The tap's own gap only makes the part seem smaller. Another tap's
  return could hide the lack, so the comparison holds only while every tap that was missing then still is.
- **Without such a comparison,** only if no connection at all lacks a direction.

A wrong guess: that these would do. A side whose traffic moves to another side of the same tap changes nothing that the shards see, and was marked for good.
So the verdict is also "elsewhere" if, with no gap at any tap, the same share of replies is still here and nothing is damaged. The counts go on in any case.

A tester, a model, then showed two needless gaps after a whole tap's route had moved, both from counting on. A stall of the new tap passed for the old one's failure, and so did one-way
traffic of 30%. Now a count with a newly missing tap changes nothing, and a relapse needs half of what had moved, beyond what lacked at first. So if less than that returns to a
failed mirror, nothing is marked.

The same tester showed the worse mistake: a lull in the traffic that needs the lost direction ended its gap, and 461 and 918 records were whole and wrong. It looks like a move of
nine tenths of it. And what was usual followed each count, so the traffic's slow return went unseen. Now a gap ends only once surely under an eighth still lacks, and a rise never
becomes usual. The price: beside much one-way traffic, a route that moves only after its open connections have ended may need `forget-mirrors`, and so may a drift in that traffic.

Its last find: shards do not wait for a verdict, and after an outage they were minutes further on when it came. A gap then reached back only one minute, and up to 472 records were
whole and wrong, in 3 of 12 runs. It now reaches back to where the shard first heard of the loss, as a late gap.

Not built: a sketch of the addresses that a side carried. A side's new connections need share no address with its old ones.

## Measured
The four scripts and their controls pass on real processes, and so do the 36 earlier tests of `directions.rs`, unchanged. The cost of the counts was not timed: while a
tap lacks a direction, each shard builds up to 8,192 records every 4 s, once for all losses, and each node proposes one command.

## What is left
- In a large network one side is a tiny share of the new connections, so only its open ones tell. If a route moves while they are hidden by a gap, the tap stays
  missing until `forget-mirrors`. If a moved side that small returns to a failed mirror, nothing shows it.
- A loss of under 2 to 4 s, and a side that was never busy, are not told by the agent.
- A cluster's first seconds of a loss are still a late gap, which readers join as a whole one.
