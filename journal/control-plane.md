# Raft's timers, links and log

## Problem
A new leader within about 1.5 s between sites 40 ms apart, no needless elections on a busy machine, quick reconnection, and
200 replicas of a 1 MB state.

All figures are from `cargo run --release -p crosstap-consensus --example control`: every node in one process, a relay
adding the round trip, on a shared 32-core AMD EPYC virtual machine at a load average of 30 to 80.

## Elections
openraft's follower waits out the leader's lease (the longest election timeout) and then a random timeout, so the first choice, 250 to 550 ms,
gave 0.8 to 1.1 s of silence, or eight heartbeats. Time from the fault to the next commit through a follower, at 40 ms,
median and worst of 8:

| leader's fault | 3 voters | 5 voters |
|---|---|---|
| killed | 1.11 s, 1.32 s | 1.20 s, 1.43 s |
| paused | 1.22 s, 1.37 s | 1.14 s, 1.27 s |
| cut off | 1.21 s, 1.44 s | 1.20 s, 1.32 s |
| killed and restarted at once | 0.39 s, 0.47 s | 0.40 s, 0.49 s |
| shut down, handing over | 0.31 s, 0.56 s | 0.31 s, 0.56 s |

A node names a leader only while it has heard from it, or as leader from a quorum, within two of the longest timeouts. That hung one-node
clusters: openraft never refreshes a sole voter's time of contact, and no test of one node had idled for that long.

### Long round trips
With those timers no cluster formed at a round trip of 300 ms. The first guess, that longer election timeouts would do, was
not enough: the test still hung for 90 s. A boot poll had 1 s, and a new link with its first answer takes four round
trips. Any call that took over 300 ms also threw away the links that worked. The lease has a bound of its own. It runs from when
the last answered heartbeat was *sent*, and openraft sends one after the other, so it must exceed two round trips.

Timers are now 400 to 800 ms, a poll has 1.5 s and an old link 500 ms. `crates/timing` asserts these relations. Scaling them with
`failure-timeout` would have spared near clusters the half second, but would leave the defaults failing between continents. At
752c676, in the dev profile, median and worst of 8:

| leader's fault | 40 ms, 3 voters | 40 ms, 5 voters | 300 ms, 3 voters | 300 ms, 5 voters |
|---|---|---|---|---|
| killed | 1.63 s, 1.86 s | 1.56 s, 1.79 s | 3.61 s, 3.87 s | 3.68 s, 6.52 s |
| paused | 1.66 s, 1.71 s | 1.64 s, 1.81 s | 2.92 s, 3.94 s | 2.95 s, 3.97 s |
| cut off | 1.71 s, 3.01 s | 1.63 s, 1.89 s | 3.50 s, 3.89 s | 3.56 s, 3.78 s |

Little of the half second reaches the taps, since the new leader waits for the 1.5 s of `failure-timeout` anyway. In the fault test
a killed leader left them without answers for 2.0 to 2.2 s, against 2.1 s before.

### Slow disks
The Raft log shares its disk with commits of hundreds of MB/s, so every voter's `fdatasync` was delayed by a preloaded
library. The guess was that pre-vote would keep elections in order however slow the disks were. It does not: a vote takes
two syncs in a row, the voter's own timer fires meanwhile, and its pre-vote is granted by the candidate it has just elected.

| leader killed, 3 voters | 100 ms a sync | 300 ms | 600 ms |
|---|---|---|---|
| every vote synced | 1.7 s, 1.8 s | 5.5 s, 7.6 s | 7.7 s, 12.6 s |
| no wait for the "has won" mark | 1.6 s, 1.8 s | 2.5 s, 7.5 s | 6.3 s, 9.8 s |
| **and no pre-votes granted for twice the last vote's sync time** | 1.7 s, 1.8 s | 2.3 s, 2.4 s | 3.5 s, 3.6 s |

That is now the timeout plus four syncs. Longer timers would have cost every election instead.

## Links
TCP backs off during a partition, and a new connection repeats its SYN only after a second. So a request that is unanswered
for a while is also sent on a new link, and a new link tries a fresh SYN every 100 ms. After black holes of 1 to 6 s
(nftables), a follower had caught up in a median of 176 ms, at worst 221 ms.

Requests are not pipelined. At 100 commands a second, waiting for the answer batches them for free, and a commit still
reaches a follower within a round trip.

A 64 KiB read buffer under TLS was expected to matter, since rustls names a read size of 4 KiB. With frames of 750 kB it
gave 2,170 to 2,260 MB per CPU-second for both ends together, against 2,175 without (`--example link` in crosstap-net), and
was removed.

## Many nodes
Commands pass through Raft already encoded, so an entry is copied once per peer and never serialised again. At 20 ms, with
5 voters and 1 MB of state, for 15 s:

| nodes | commands a second | syncs | leader's cores | proposal to own state: median, 99% | leader killed |
|---|---|---|---|---|---|
| 21 | 10 of 30 kB | real | 0.03 | 52 ms, 76 ms | 0.98 s |
| 21 | 100 of 30 kB | 2 ms sleep | 0.10 | 72 ms, 119 ms | 1.33 s |
| 200 | 100 of 1 kB | real | 0.31 | 121 ms, 392 ms | about 2 s |
| 200 | 100 of 1 kB | 2 ms sleep | 0.47 | 76 ms, 171 ms | 1.27 s |
| 200 | 20 of 30 kB | 2 ms sleep | 0.39 | 67 ms, 109 ms | 1.23 s |

One run each. All nodes share one disk here, which is why some runs replace the sync by a sleep. 200 nodes went from empty
disks to ready in 1.3 to 2.3 s, and at 200 nodes each other node used under 0.01 cores.

Two runs went badly, at load averages of 85 and 110 with 24 fault tests syncing to the same disk. At 200 nodes and 100
commands of 1 kB, the leader changed and the slowest proposal took 4.2 s. At 100 commands of 30 kB, proposals timed out.
That corner needs 600 MB/s from the leader, and would call for learners that are fed by other nodes. It was not built,
because a node's commit shrinks with its share of the shards.

## The log
One checksummed file and one thread, rewritten at each purge, with everything also in memory (at most about 700 entries).
An embedded database was considered and not built: the log is small, and the boot rule needs damage to leave an earlier
state of the node, which a single append-only file gives by construction. Each sync writes one frame, so only the last can
be torn, and a sound frame after a bad one proves damage.
