# Full load with turns, commits in flight and placement by capacity

[Earlier builds](full-load.md) held full load once, and never with the leader as the victim.

## What one machine showed

44bf654f, on a virtual AMD EPYC of 32 cores that was also compiling. Seven nodes had two cores each. The leader was killed 30 s into the burst, and another node lost one core then.

    python3 scripts/load/local.py run --profile syn-burst,packets=288,scale=0.07,burst-at=25s,seed=7302 --seconds 100 \
        --nodes 7 --taps 42 --cores 2 --memory 4GiB --kill-leader-at 55 --slow-from 55 --sample 1000

It passed, at 61 M packets/s with a worst delay of 21.0 s. The host stole 2.5 s in all. A try before it had no priority over the compilers: its taps got 3 cores, fell 100 s behind, and it was stopped.

A packet took 79 ns at the nodes and 132 ns at the generating taps. So 32 cores can carry at most a sixth of full load, and loopback is neither narrow nor far.

## The questions for separate machines

1. When a node's link is most of the way full and 10 to 40 ms long, do copies still get through after a stall, and how many taps should send at once? [The simulator cannot tell](turns.md#what-the-limit-on-senders-gains-by-itself).
2. Does a node with half its processor make records late, at three quarters of a node's real load?
3. Do the nodes catch up in time after a site's cut, and after its loss?

Seven nodes in seven sites answer these, with seven machines for 42 taps and a small one that watches.

The same seven are needed once more, after a site's loss had made records late there: are copies slow for lack of processor or of link, and what does each remedy gain alone?

What seven cannot show is whether 140 taps, 21 nodes' commits through one leader, and a network of 57 machines bring a limit of their own. Three short runs look for that, before any of five minutes.
A generating tap takes up to 1.2 cores there, so 35 machines carry the taps.

Those runs found slow copies of record files, and too slow a catching up. Seven nodes suffice to show what more stripes and a stock of slices each gain on a real link.
They could not settle the stripes, since with seven nodes a pack of deltas is as large as a record file. So 21 nodes run once more, half of them with each number of stripes.

The last question is the promise itself: does 934cf2f0 hold full load on 21 nodes three times, and 70% through a site's cut and its loss?
