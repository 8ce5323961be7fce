# One origin for a deadline

## Problem
A node had four answers to when a deadline began: one for the late count, and three that early exports combined. [Records were late](bugs/second-cut-makes-records-late.md) where they differed.
Behind a narrow link they still did, on purpose: `status` counted records as late that no early export tried to save.

## Choice
`LagTracker::used` alone answers, from when the tap sealed the batch. The second list of batches, dated by the watermark, is gone.
The fear had been that a long backlog would cut every open connection. A shard that moves spares its busy connections anyway, and exports nothing early once all would be late.

Early exports still cap that time by the record's age, and before any tap is heard by the time since the node's start. Without the second cap, an upgrade marked records in the 3 s that new agents need.

## What we got wrong
- The search for what is due assumes that older times are more overdue. Time before the taps' first batches is not, if the idle timeout has been shortened since (seed 4,000,020). Nor does it show that a wait has begun (seed 4,002,048).
- Seed 3,000,899 then showed an older fault. A file was dated by a clock that was an hour ahead, and published after that was outvoted, so its delay read zero. Such a file now counts from its packets.

## A seed that now meets an open bug
Seed 4,501,049 with batches of 250 ms cuts a site off for 20 s under an `idle-timeout` of 5 s. The site's node last commits 0.4 s before the cut, where it was 0.1 s, and one record ends in between.
[No other site has that packet](bugs/refused-within-max-lag.md), so the record is late. With those batches it is now an expected failure.

## Cost
A tap whose link is too narrow makes records `tap_behind` where it made them late.

## Which checks fail on de92340c
The simulator's seventh family has faults in quick succession, a cut link between two sites, and disks and processors that are slow by degrees. [12 of its first 100 seeds](restored-checks.md) failed on de92340c.
The fault test has all three kinds too. Its rig cannot talk to an earlier release, so the scenarios were copied into de92340c's own rig, with that release's checks. Each ran once, on a crowded machine.

| Scenario | de92340c | 651222e0 |
|---|---|---|
| `cut-link` | Fails: 2.3 M packets were refused | Passes, with none partial |
| `succession-cuts-4s` | 9,362 records are late, by up to 6.9 s. Its own check passes that, since it put deadlines off for a cut. Today's does not, but was not run on that evidence | Passes, in 27.2 s |
| `succession-kill-500ms` | Passes, in 27.4 s | Passes, in 28.2 s |
| `degrees-crawl-10ms-follower`, `-40ms-follower` | Pass, in 23.3 and 21.4 s | Pass, in 25.1 and 25.4 s |
| `degrees-disk-900ms-leader`, `-follower` | Pass, in 22.1 and 21.3 s | Pass, in 22.4 and 21.6 s |

So slowness by degrees has been seen to fail on de92340c only in the simulator.
