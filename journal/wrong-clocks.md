# One wrong clock

This entry was written after the work, from its commits (db0cdfc, 1437a59) and from new runs.

## Problem
The committed time only moves forward, so a clock that is believed while it is ahead costs every packet until its time really comes.
A tap took the median of the nodes that it heard, and the median of two was the later one. Replayed files were not checked at all.

| | ea96e91 | 7f6cf15 |
|---|---|---|
| Three nodes. One runs an hour ahead for 9 s, and another restarts meanwhile | committed time an hour ahead, and all three taps `missing` | committed time 4 s behind the clock, and all taps `live` |
| A replayed file whose last frame is dated 2045 | exit 0, and the cluster is in 2045 | the 25 frames before it are counted, the replay fails with the date, and a live tap's 9,800 packets are all counted |

The wrong clock is a preloaded library in that one process.

## Options
Only the last was built. The others fail by argument.

| option | fault |
|---|---|
| the lower median | a clock that is behind then wins, and a lone node has nobody to be compared with |
| a majority of the nodes | one or two nodes have none, and the right nodes may be the ones that are down |
| let the committed time go back | slices and records of the same time would be counted twice |
| **a vote among all hosts' clocks, with memory** | more code: nodes relay taps' clocks, and each process watches its own for steps |

Processes on one host are one clock, or a node and a tap that share a wrong one would outvote a right host. A node that is out of reach keeps
its vote. A tie goes to the earlier time, because that mistake can be undone. The [manual](../docs/recovery.md#clocks) has the three cases that no vote can decide.

## What was wrong at first
A lone node that restarted on a wrong clock had, for a moment, no other clock to relay. The tap on its host forgot the
others and followed it an hour ahead (seed 3001111). A host now keeps its vote when its taps are gone.

At first a wrong clock and a time that was ahead showed only in `status`, and `/health` blamed the shards. Both now have a metric and an alert.

A tap that had started on its own host's word [kept to it for too long](restored-checks.md#a-misled-tap).

## The way back
Clusters of the first release may have run away already. `admin reset-time` ends all feeds, waits for their records, and starts capture time over.
It is not automatic, since it forgets what was counted, and since the clocks may be the ones that are wrong.
Three nodes of ea96e91 that were in 2045 were upgraded: they refused and spooled all 14,400 packets of a live tap and said `NOT READY`. The reset
took 0.7 s, and the next 13,400 were counted. `tests/formats/v1/ahead` is such a cluster.

## The rules of the vote, at 2a82eec

Four times a second each node tells each tap its own clock, those of up to four taps, and the committed time. The tap
groups the clocks that agree within `max-skew`, its own included, and takes the group that

1. has the most nodes, if that is two or more;
2. has the most clocks;
3. is not behind the committed time;
4. goes on from the tap's last result;
5. is earlier.

Processes on one host count as one clock. A node that is out of reach keeps its vote, and loses it only after ten minutes
and while two others are heard. A tap delivers nothing until it has heard a second host, two nodes, or a cluster's only node. For 3 s after a node's start, the
last two are not enough while a live tap has yet to reconnect.

A clock that steps is in doubt until another host agrees with its new time, or the step has lasted for as long as it is large.
Meanwhile it counts with the earlier of its two times, unless that is behind the committed time. A suspend is no step.

Nodes hold the same vote among the clocks that they hear, and go on without a tap only up to its result.
