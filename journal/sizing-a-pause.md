# When to pause, and how many shards

## Problem
With the default `resume-window` and 1.5 times too little processor, [only 33% of the connections](overload-on-real-nodes.md) had whole, punctual records in the ninth minute. The aim is half.

[Serving the low shards first](low-shards-first.md) was built later, and meets the aim.

## What limits the share
A bare majority of 74 in 144 shards should go at a speed of 1.3 under that load. On real nodes it went at 1.03 to 1.25, so the backlog often shrinks far more slowly than the rule expected.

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

## On real nodes
**With the default `resume-window`, four of seven runs of the final controller reach half. The other three give 41 to 47%.** So the aim is not met reliably.

    overload.py CROSSTAP DIR 14 pps=2M,packets=60,data=50% 87MiB cores 1.58
    overload.py CROSSTAP DIR 14 pps=2M,packets=60,data=50% 87MiB kbit_s 1.5

[The method](overload-on-real-nodes.md#method) is unchanged, except that the quota is found in the overload's first 90 s. *Load* comes from the slowest shard's speed before the pause.
*Good* is for the ninth and the tenth minute. The *draft* lacks the third and fourth of the changes above. The final build also logged each commit, and lacks fe9062a8.

| limit | controller, buffer | load | paused, after | last late record | good | loss, against the twin | all back after the end |
|---|---|--:|---|--:|---|--:|--:|
| processor | draft, 53 MiB | 1.45 | 63, 120 s | 290 s | 56.2%, 56.3% | +0.2% | 70 s |
| | draft, 53 MiB | 1.49 | 66, 120 s | 300 s | 54.2%, 54.2% | -0.3% | 100 s |
| | draft, 68 MiB | 1.50 | 65, 120 s | 520 s | **49.2%**, 54.9% | -1.0% | 170 s |
| | final, 87 MiB | 1.49 | 68, 120 s; 70, 340 s | 410 s | 51.3%, 51.4% | +0.5% | not in 290 s (1) |
| | final, 87 MiB | 1.52 | 69, 120 s | 390 s | 52.1%, 52.1% | -0.2% | not in 290 s (1) |
| | final, 87 MiB | 1.53 | 69, 120 s; 84, 240 s | 300 s | **41.8%, 41.7%** (2) | +1.0% | 140 s |
| | final, 110 MiB | 1.55 | 70, 180 s | 480 s | 50.9%, 51.4% | +0.4% | 140 s |
| link | draft, 53 MiB | 1.73 | 70, 130 s | 590 s | **49.6%, 46.3%** (3) | -0.1% | 230 s |
| | draft, 53 MiB | 1.78 | 70, 120 s | 610 s | 51.4%, **38.1%** (4) | +0.3% | 180 s |
| | final, 87 MiB | 1.53 | 70, 120 s | 580 s | **46.9%, 46.3%** (4) | -0.3% | 170 s |
| | final, 87 MiB | 1.70 | 70, 120 s | 390 s | 51.1%, 51.4% | +0.2% | 140 s |
| | final, 87 MiB | 1.60 | 70, 130 s; 85, 250 s | 340 s | **41.0%, 41.0%** (5) | -0.1% | stopped after 100 s, with 16 left |

No run dropped a packet or fenced a node, and `asymmetric_pct` was within 0.05% of the twin's. Up to five clusters shared six cores of a machine with a load average of 100 to 230 on 32, and 3% steal time.
One more run on links was stopped, since its links carried only 28 of their 40 Mbit/s during a build.

1. Other runs began on the generator's cores after the overload had ended. The taps fell up to 20 s behind, and some records were late or partial.
2. The majority went at a speed of 1.03, so more shards were paused. The machine's speed swung widely: the generator's steady work took from 0.31 to 0.55 cores.
3. A second return failed, and was taken back only after 30 s. With the final controller, no failed return made a record late.
4. Records were punctual for minutes, and then late again with no return. The cores were overbooked then, which is the likely cause. It was not traced.
5. One node raced far ahead of the others, and the majority went at about 1.1 with a backlog of 55 s. More shards were paused. The cause was not traced; see the next section for a suspect.

In runs 2 and 5 the second cut ended the lateness, but the shards that it paused had no whole records until the overload was over. A shard that returns needs 298 s for that.
Half is thus within reach only while a bare majority gains over a tenth on the clock. [Serving the low shards first](#when-to-pause) would remove that condition, since they would have no backlog.

Of 504 new simulator seeds, 84 from each family's 871,000th on, 501 passed. Seeds 2871021, 2871048 and 4871000 gave `LateForASite`, which is an open bug. None paused a shard.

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
