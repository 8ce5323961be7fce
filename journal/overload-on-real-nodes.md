# Ten minutes of overload on real processes

## Problem
Under 1.5 times the load that the nodes can take, half of all connections should get whole, punctual records once it has settled, and rates should be within a fiftieth of an unloaded run's.
[The first runs](overload.md#ten-minutes-at-15-times-the-load) gave 51% once and 34 to 42% once. Their sample was too small to judge loss, and the processor had never been the limit.

## Method
[`overload.py`](experiments/overload.py) runs three nodes with 144 shards and 14 taps, on `packets=60,data=50%`. Ten minutes have 20 M connections at 2 M packets/s, and 40 M at 4 M.
A token bucket limits each node's link, or a cgroup's quota its processor. The twin is an unloaded run of the same seed. The machine was busy throughout.

    overload.py CROSSTAP DIR 14 pps=4M,packets=60,data=50% 174MiB cores 1.33 --resume-window=60s
    overload.py CROSSTAP DIR 14 pps=2M,packets=60,data=50% 53MiB kbit_s 1.5

*Load* below is measured: it is one over the speed of the commits before the pause. A node under a quota is less efficient, so a quota of 1/1.3 of its use gives a load of about 1.5.
Times count from the overload's start. *Good* is the share of the twin's records that came whole and within 30 s, in the ninth and the tenth minute.
The taps' buffers hold 130 s unless a row says otherwise. No run in these two tables dropped a packet.

## The processor as the limit

| build | packets/s, `resume-window` | load | paused, after | last late record | good | loss, against the twin | all back after the end |
|---|---|--:|---|--:|---|--:|--:|
| 6852f2a9 | 2 M, 10 min | 1.80 | 85, 130 s | 420 s | 40.9%, 41.0% | -0.3% | 240 s |
| 223632af | 2 M, 10 min | 1.48, then more | 70, 190 s | the end | **32.9%**, under 43% | -0.3% | not run |
| 223632af | 4 M, 60 s | 1.43 | 70, 200 s | 500 s, and 600 s | 51.4%, **47.8%** | -0.1% | not run |
| **3e1c32c5** | 4 M, 60 s | 1.56 | 70, 180 s | 420 s | **51.4%, 51.4%** | +0.4% | 190 s |

- **With the default `resume-window`, a new cluster's load grows for ten minutes,** as dormant connections pile up. The twin's nodes went from 0.18 to 0.2 or 0.22 cores.
  Under a fixed quota, the second run's commits therefore gained only 12% on the clock. No more shards are paused while they gain 3%, so this remains a limit. A window of 60 s makes the load level.
- **The machine stalled in the last 20 s of the third run.** Its twin had nodes fenced then. So both runs at 4 M compare loss over nine minutes, and the tenth minute with the twin's ninth.
- The first three rows were built from a working tree with that commit's changes to overload. So were the rows of 6852f2a9 and 01823c9a below.

## The link as the limit

| build | load | paused, after | last late record | good | loss, against the twin | nodes fenced |
|---|--:|---|--:|---|--:|--:|
| 6852f2a9 | 1.54 | 70, 180 s | 530 s | **46.5%**, 51.4% | -0.1% | 1 |
| the same, with capacity not rated by links | 1.54 | 70, 180 s | 480 s | 51.1%, 51.3% | +0.4% | 1 |
| 01823c9a, with usage by running shards | 1.48 | 69, 190 s | 450 s | 52.1%, and none late | 0.0% | 0 |
| the same, waiting for copies during a pause | 1.48 | 69, 190 s | 450 s, and 590 s | 52.1%, **49.5%** | +0.1% | 0 |
| the same, always waiting for copies | 1.62 | 70, 170 s | 500 s | 51.3%, and a few late | 0.0% | 0 |
| **3e1c32c5**, buffers of 76 s | 1.47 | 66, 120 s | 400 s, and 600 s | **54.0%, 49.4%** | +0.4% | 0 |

Two runs were stopped before the tenth minute's last records. In the last run, all shards were back 170 s after the end. `asymmetric_pct` was within 0.05% of the twin's in all ten runs.

**The margin is thin on links.** After catching up, the last run stayed 5 to 9 s behind, and 24,000 records were late once more at the very end. Its last four minutes together have 53%.

## What was wrong
- **Standbys were even only over all shards.** After a failover during a pause, only paused shards' standbys moved back. The three nodes then got 0, 6 and 6 of twelve running shards' copies.
  That fits the node that never caught up: two nodes had been fenced in that run, and one link carried two thirds of another's bytes. We did not repeat it on real links.
- **A node that caught up looked twice as busy as it was,** 160% for 70%, and was rated down to 54%. A paused shard passes many batches in one step, which spoilt the count of steps. Only running shards count now.
- **The median speed showed an overload for a minute after its end.** Nothing is paused now while the last 8 s gained ground. This was tested in a model only.
- **Commits were said to trail only the watermarks.** They are now measured against what the taps have captured. Heartbeats queue behind slices, so the simulator's figure is 18 s for a true 29 s.
- **Two taps took the blame for a node's full link.** The node now excuses them while copies queue up. Over 80 s at 1.3 times the link's rate, 158,280 records were partial before, and none after.
  In the simulator, two runs of nine still have partial records from the first 14 s, before copies queue up. One of them is kept as a test that is expected to fail.

## Links of 3.4 Mbit/s
Two taps sent 300,000 packets/s, 1.5 times what the links carry. The first four rows build on each other, and the last three each add to the fourth.

| change | outcome |
|---|---|
| none (1a034419) | Commits stand still, nothing is paused, and buffers overflow after 160 s |
| a store's limit restarts while its bytes move; taps are excused | Speed 0.2. 99 shards are paused after 130 s. Stopped there |
| one sender at the least, not two | Speed 0.23, since one turn lasts for many steps. No pause, and buffers overflow |
| **also one step in a turn (kept)** | Speed 0.57. 80 are paused after 250 s, and 105,000 packets dropped. Three fences, and never punctual |
| that, and no second try of a slow store | 70 are paused after 140 s, and nearly catch up. Then six fences |
| that, and waiting for copies during a pause | Three fences before the pause, none after. 42% are good after 510 s |
| that, and always waiting for copies | No fence. 51% are whole, but 50 s behind at the end |

So commits go on and shards are paused, but the target is missed on such links. Second tries of slow stores took about a third of the copies' bytes. They stay, since they are what gets round a hung disk.

## Rejected: waiting for one's own copies
A node that gets ahead sends more copies, which slow its peers and so let it get further ahead. [`wait-for-copies.patch`](experiments/wait-for-copies.patch), for 3e1c32c5, gives no turns
while shards are paused and a commit has lacked a copy for 2 s. The variant that always waits does so after 3 s.

It ended the fences on the narrowest links. On wider ones it left links idle and settled no sooner. We also blamed it for records that were late again after catching up, but the last run did that without it.

## Runs that say little
- Two runs had a quota but no fixed core. Single threads then starved for seconds, and nodes were fenced 15 times for their silence.
- Seven overloaded runs were stopped because their limit was set wrongly, or their own cores were overbooked. Three more ended on an error in the script.
- The machine's stall ended two runs of 223632af on links after 430 s. With buffers of 76 s, 52% had been good since 310 s. With 130 s, commits were 45 s behind.

## Cost elsewhere
In the simulator's site cut of 20 s on links with twice the room, ten seeds had a mean worst delay of 31.9 s. It was 31.7 s without turns of one step, and 31.9 s without excusing the taps.
