# A bound on the work for one pair of ports

## Problem
One stranger's connection of 80,000 packets [had sound nodes fenced in turn](bugs/one-connection-fenced-nodes-for-ever.md). Each packet summed 4,096 holes for each vantage
of each of 64 retransmissions. The rule for floods assumed that no packet costs over 10 µs.

That loop was not alone. The example `strangers` makes connections of random shapes. With the tracker of 0.9.0, seed 0 had not ended after 100 s, and 16 of the next 59
took over 3 s for at most 120,000 packets, on a busy machine. Ordering a series took the cube of the vantages times the holes, for each retransmission.

## Options
| Option | Verdict |
|---|---|
| Keep the sum of the holes | Done. It mends the loop that was found, and no other |
| Make every loop cheap | About 160 places loop over vantages, many inside each other, and each new rule adds some. Only the worst was rewritten |
| Lower the bounds on vantages and holes | Their product would have to be tiny, and real transfers have thousands of holes. Reasoned |
| Go by the clock | The logic has none, and the record would depend on the machine |
| A limit for each packet | A real connection has rare packets that are costly. Reasoned |
| End the loops once the limit is reached | The record would be built from a state that is half updated. Reasoned |
| **Count the steps, with an allowance for a key's packets in one batch** | It needs no stored state. Beyond it, the connection is a flood: counted exactly, and marked `overflow` |

The lists of holes and vantages count a loop over them by themselves, so a new rule is metered unless it indexes them.

## The allowance
A million steps, 3,000 for each of the first 16,000 packets, and 100 for each further one. The second part is capped since one thread has only a batch's time.
With a trial allowance of 2 M and 1,000 a packet, the worst of over 300 sets of lab and test captures used 4.4% of it, or 50 steps a packet. But a test that merges random runs of many taps
needed 1,700, and so the allowance is larger.

Over seeds 0 to 600, on a busy machine, the worst phase then took 134 µs a packet with 62 taps, and 36 µs with up to 20. CI counts six of these seeds' instructions.

## Whether a batch hangs
0.9.0 watched only batches of 50,000 packets or more, by the wall clock. Now every step is watched, by its thread's processor time, which is read only after 100 ms. A step that hangs keeps
its thread, and another takes its place, so that a node with one worker can have shards again.

## What is left
- A tester, a model, sprayed a lossy download over 32 taps, and it passed the allowance. None of about 30 shapes with up to 24 taps did.
- The allowance is for each key. A stranger with many costly connections can still cause load of about a millisecond a packet, which the keyed hash spreads over all shards.
- One packet, or one booking, can pass the allowance by its own cost, which grows with the cube of the vantages. A stranger chooses TTLs, but not taps.
- A shard beside a hung batch waits for two fencings, about 13 s. No batch is known to hang, so that was not run on real processes.
