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
of the sink and of all nodes. Random seeds check only that nothing is undercounted, and only where no fault can delay a tap.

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

If all nodes hear late alike, as on a starved machine, none has a sign of it, and the count is still too low.
