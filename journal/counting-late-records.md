# Counting late records

This entry was written after the work, from its commits (877fd38, 7f6cf15) and from new runs.

## Problem
`status` undercounted in just the outages that make records late. With the sink unwritable until a minute after the taps had ended:

| `status` says | while they wait | once they are in the sink |
|---|---|---|
| ea96e91 | 0 of 536 late, worst delay 0.0 s | the same |
| 7f6cf15 | 536 late, 65.7 s | 536 late, 65.8 s |

There were three causes:
- A file's tally of last packets kept only its oldest 17 s. The other records could never be late.
- The delay came from the publishing node's memory of the taps' watermarks. That was empty once the taps had ended or the node had restarted.
- Nothing was counted until a file arrived, so the count was zero for as long as the outage lasted.

## Choice
A commit stores when its records' deadlines began, by the cluster's [wall clock](wrong-clocks.md). Any node can hold that against the time of
arrival, or against the present for a file that still waits. Counting from the last packet alone would be simpler, but it is not the promise: a
deadline begins when the slowest tap has passed that packet. It is the fallback for a node that heard nothing, and errs towards late.

The tally has at most 128 buckets of a quarter of a second, since the ledger holds them all. A commit that spans more doubles their width.

Overdue records are a gauge apart from the counter of late ones. A file that seems overdue may just have arrived in time, and a Prometheus counter must not fall.

## How it is tested
`sim/src/lateness.rs` holds the count and the worst delay against the times at which files reached the sink, to within 0.75 s of delay, through outages
of the sink and of all nodes. Random seeds check only that nothing is undercounted.

## A node that hears late
Each node dated deadlines by when it heard the taps itself. So one that was paused, isolated or cut from a tap took its own deafness for the tap's
silence. In the simulator, one of three nodes had such a fault for 12 s, and the sink was then down for 25 s:

| Fault | Late in the sink | `status` before | `status` now |
|---|--:|--:|--:|
| Paused | 443 | 401 | 442 |
| Isolated | 437 | 380 | 434 |
| Cut from one tap, or all | 420 | 355 | 407 |

A node now doubts what it hears if it has just lacked a leader, or if some shard is further on than the watermarks that it knows. It then works back from
the present lag, as a node that has just started does, which errs towards late. That alone left the pause as it was: the node woke to old heartbeats, and
worked back from those. So a fresher watermark replaces the doubted ones before it.

## All nodes hear late, and old captures
Two faults were left at 0209a84, and both came from dating a deadline without the tap (58dec60).

| | The sink shows | 0209a84 | Now |
|---|---|---|---|
| Simulated: every message from a tap takes 4 s, and the sink is down for 25 s | 404 to 460 late | 320 | within those bounds |
| Three nodes, killed for 5 s during `replay --live` of old captures | worst delay 25.5 s | 379 late, 369 days | none late, 25.5 s |
| The same for 10 s, as the captures end | 29.9 s | 3,970 late, 369 days | none late, 29.9 s |

The sink's figures in the last two rows are from the runs with the fix. The fallback for a node that had heard nothing took capture time for the wall
clock, which a replay's is not. It is deleted. A heartbeat now says how long its watermark has stood, which is what a node lacked when it first heard a tap after its end.

A node also works out how long each heartbeat was on its way, from the tap's uptime in it and the quickest heartbeat so far. Two other ways were rejected on paper. Comparing
wall clocks would take a wrong clock for a delay. Storing each feed's offset from the wall clock mends only the replay, and changes a stored format. The time on the way
counts only towards lateness. In the decision to export early, it would blame a healthy tap for a starved node.

The first version undercounted in 3 of 12,000 seeds. After a power cut that outlasted the traffic, all was committed within a second, before some nodes
had a heartbeat or a review. A tap now sends one as soon as it is welcomed, and a new node does not wait for its review.

Nodes that hear late from their very start have no quick heartbeat to compare with, and still count too few.

## After `admin set --max-lag`
An outside run had 381,587 late records in `status`, and 475,769 by its own count. Its script is not at hand, and no fault was found in the change itself. With
0209a84, `max-lag` raised to 60 s and a stall of 35 s, `status` counted 2,665, whether the order came before or during the stall. 3,786 and 3,774 records took over 30 s from
their last packet, and exactly 2,665 of those had ended before the stall. The others' deadline begins when the tap's watermark passes them, as the promise has it.
So the outside count may have run from the last packet, or its nodes may have heard late. Either gives about that ratio.

A node that restarts during a stall cannot know when the tap passed what, and errs towards late.

## What no node witnessed
A node that had not seen a time pass worked back from what it knew afterwards. That was meant to err towards late, and did not:

| Seed | Faults | `status` | The sink shows at least |
|---|---|---|---|
| 5,000,643, batches of 250 ms | All taps are cut off, and then the power fails | 109 late | 140 |
| 30 | A tap falls 3 s behind during a power cut | a worst delay of 27.8 s | 29.9 s |
| 3,000,125 | The only node restarts on a clock that is 18 years behind | 10.7 s | 11.0 s |

In the first, the restarted nodes hear no tap, and take the committed position for the present, which leaves the outage out. In the second they take the tap to have always been late.
Both lack the same thing: what the lag was before. The third was not traced, and passes with the same change. Seed 3,000,181, which had counted 101 for 138, no longer failed even before it.

Each delta now holds one more number, the least by which the slowest tap trailed the wall clock over the time of the open records. What a node has not witnessed began no later than
that long after its batch's end. This replaced the special case for a node that had only just begun to listen.

Two other rules were rejected on paper. Capture time alone needs no state, but is a year off for a replay, and makes every record late after a restart beside a tap that is always 25 s behind.
Storing when each step was passed is exact, but puts a list in every delta, and still says nothing of the outage itself.

It still counts too many if a tap's lag grew among the open records.

## After the taps have ended
With a tap 8 s behind and all taps ending during a power cut, `status` had 1,147 late records where the sink showed 900. The restarted node dated everything by the tap with the highest watermark.
It now takes the tap that ran latest (0759abb), and agrees with the sink.

## Before the first feed
In seeds 3,000,829 and 3,501,316, a new cluster took in a few packets from a clock that was 2 minutes or 18 years behind. The check wanted a worst delay of that much, and `status` had 0.7 s less.
Both were wrong: those records reached the sink a few seconds after the cluster's first packet. No deadline now begins before the node last saw a cluster that had never had a feed,
and the check dates none before the traffic begins. A test demands that none of those records is late.

## The taps say it themselves
Most of the guessing above has since been [replaced](bugs/late-count-after-a-stall.md): a tap tells each node how long ago it sealed each batch. The least lag remains, for agents that are gone.
