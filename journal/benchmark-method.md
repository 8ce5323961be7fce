# What `bench` runs, and why it is paced

## Problem

The figure that matters is acknowledged packets per CPU-second at full load, and full load needs hundreds of cores. A
benchmark on one machine has to be a slice of it in which a packet costs the same. Three things set that cost besides the
traffic mix: packets per slice, open connections per packet, and commits per second of capture time.

## Choice

A hundredth of full load (8.75 M packets/s) for 50 s, from 14 taps into 96 shards on 3 nodes. A slice then has 1,630
packets, against 1,530 at full load, and the tables peak at 448 k established and 516 k half-open connections, about 200 MB.
140 taps at this rate would leave 11 packets in a slice with 1,024 shards, or need 10 shards.

The taps are **recorded feeds, paced at the speed of capture**.

| option | commit B/packet | agents, ns/packet | nodes, ns/packet | M packets per CPU-second | wall time |
|---|---|---|---|---|---|
| paced (the default) | 2.82 | 96 | 119 | 4.66 | 52 s |
| flat out (`--flat-out`) | 1.20 | 85 | 103 | 5.33 | 9 s |

One run each, back to back, at about commit d684ff6, on a 32-core virtual machine that other work kept at a load of
55 to 60. Flat out, a 2 s commit covers 11 s of capture, so each connection is written far less often, and the figure is 14%
too good. The agents' share moved as well, which commits cannot explain: that is noise, or caches that stay warm. Worse, the
error grows as the code gets faster, so it would inflate every later gain. Flat out also says nothing about delay.

Scaling the commit interval instead would need the speed to be known in advance, and was not built. Live feeds would be
closer to service still, but a machine that is too slow would then drop packets and fail the run. A recorded feed waits,
and falling behind only adds commits, so the figure errs low.

The agents run in the benchmark's own process, because the generator's time can then be taken off exactly, by the
thread's CPU clock around each block.

## Baseline

Commit f8d0d2a, on the same machine at a load of about 50: 3.93 M packets per CPU-second (agents 121 ns a packet, nodes
134), 37,107 records/s, 11.14 wire and 2.85 commit bytes per packet, 477 B resident per connection, and a worst delay of
20.5 s. The commit before it, whose packet path is the same, gave 3.73 M, so differences of 5% are noise here.

## Where it is kinder than full load

- A shard's step merges 14 slices, not 140, and a tap's batch has 156 k packets, not 1.6 M.
- 200 MB of tables is beyond the cache, but a full-load node holds several times that.
- Tables fill during the first 18 s, so they are at steady state for only 32 s of the 50.
- Loopback is cheaper than a network card.

It is harsher in one way: connections that are open at either end of the run are cut short, so there are 229 packets per
record where the profile has 300.

## How each figure is measured, at 2a82eec

| figure | how it is measured |
|---|---|
| packets per CPU-second | acknowledged packets over the user and system time of all nodes and agents, from the first packet until the last record is in the sink. The generator's thread time and the check are left out |
| wire bytes per packet | slice bytes that agents sent, resends included, without framing and TLS |
| commit bytes per packet | state and record files committed, counting one of the two copies |
| memory per connection | the nodes' resident memory above idle, and their tables' own count, over half-open and established connections, at the moment with the most. Sampled every second |
| worst record's delay | from the slowest tap's watermark passing a record's last packet (sampled every 20 ms, erring long) to the change time of the record's file in the sink |
