# When to pause, and how many shards

## Problem
With the default `resume-window` and 1.5 times too little processor, [only 33% of the connections](overload-on-real-nodes.md) had whole, punctual records in the ninth minute. The aim is half.

## What limits the share
A bare majority of 74 in 144 shards should go at a speed of 1.3 under that load. On real nodes it goes at 1.1 to 1.2, so the backlog shrinks up to three times more slowly than the rule expected.

- **A pause sheds less work than its share.** With 81 shards running we expected a speed of 1.24, and saw 1.15. A quarter of a node's time was outside its workers.
- **A new cluster's load grows** while dormant connections pile up. From the second to the twelfth minute, the unloaded twin's links went from 60 to 80 Mbit/s.
- **The slowest node sets the pace.** In one run it used its whole quota for minutes, while the others had a tenth to spare.

So the share is decided by the backlog at the pause, and by whether the controller corrects a cut that was too shallow. Once records are punctual, failed returns decide it.

## Changes
Each row was checked alone, by taking it out of the controller and running the model's tests.

| change | without it |
|---|---|
| Pause if a buffer will be full within 300 s, and not only once it is half full | At a load that grows from 1.5 to 1.75, a majority is not punctual after six minutes |
| Size a cut by its backlog. Pause more if catching up would take over 300 s, and not only below a speed of 1.03 | After a rise to 1.85, records are still late seven minutes later |
| While more than a bare majority runs, pause more if catching up would take over 120 s | A cut that frees too little is never deepened |
| Take a return back after 8 s of lost ground, and not after 6 s twice in a row | Commits that move in fits slip for over 17 s |
| Confirm a need for 6 s | The first commit after a stall of 2 s pauses shards, although the overload has ended |

## Narrow links
In the simulator, links that carry two thirds of the traffic of two taps get 1.35 bytes of copies for each byte that is committed. A copy that crawls over one full link is also sent over another.
[`patience-while-late.patch`](experiments/patience-while-late.patch) is more patient while most nodes trail by over 8 s. Each row is one run of 480 s, with 48 shards.

| while most nodes trail | bytes of copies for one | nodes fenced | first pause by | in the end: behind, paused |
|---|--:|---|--:|---|
| no change (kept) | 1.35 | two, three times each | 120 s | 46 s, 33 |
| a commit stalls after 20 s, not 5 s | 1.34 | none | 180 s | 68 s, 32 |
| that, and a second try after 5 s, not 1 s | 1.26 | none | 300 s | 162 s, 28, and a buffer overflowed |
| that, and capacities stand still | 1.21 | none | 150 s | 42 s, 30 |
| that, with a second try after 20 s | 1.01 | none | 270 s | 118 s, 28 |

Patience ends the fences and the waste, but no variant made records punctual. Commits then move in longer fits, so some sixth of the two minutes gains ground and the pause comes later.
It would also keep a hung node 15 s longer just when the cluster is behind. So it was left out, and three tests are expected to fail.

## When to pause
With buffers of 130 s at a load of 1.5, the pause now comes after about two minutes, where it came after 195 s. The buffers would last for 390 s.
So an overload that ends in between pauses shards without need, and that window has grown by 70 s. No trigger closes it, since nobody knows when an overload will end.

Serving the low shards first would close it. They would stay punctual, only the high ones would wait in the buffers, and those could be paused at the last moment.
That was not built: taps, turns and workers all serve the oldest step first, and the fencing of nodes goes by their slowest shard.
