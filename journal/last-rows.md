# The last known losses and wrong figures: fixes, proofs and attempts

## Problem

Eleven known issues lost data or gave a wrong figure, and had neither an attempt nor a proof that nothing can be done.
[Proxies, handovers and sampled mirrors](last-misreadings.md) have their own entry.

## Fixed

### An older copy of the sink under all nodes
The nodes only compared their sinks with each other's, so a copy that all shared passed. Each now raises a serial number in the sink after it has published, at most once a
second, and then notes it on its own disk. It waits for `move-sink` if the sink's number is the lower. That also finds a directory that was restored in place, or while the nodes were off.

| Option | Why not (reasoned) |
|---|---|
| Refuse every directory whose marker is another file | A plain remount would stop the cluster |
| Look for the last published file | Retention, or a job that collects the files, may have removed it |
| Raise the number before a file counts as published | It would cover the last second too, but adds a synced write to each record's delay |

Left: a copy made after the last raise, one without `nodes/*.serial`, and a bucket. So is a copy that is restored along with all the nodes' disks, which then see just what they saw at that time.

### A restored ticket
The founder leaves `.founded-CLUSTER` in the sink, and a ticket founds nothing there. The marker could not serve, since operators create it by hand before a founding, and a bucket has none.

Left, with proof. In one history `init` has just run. In the other, its directory is restored, and the disks and the whole sink are as they were after `init`. Every byte is the same, and the first must found.

### A late summary behind a digest
A node that adds a file to a minute of over 15 minutes ago now deletes that minute's digests, before the file counts as published. The digests' writer lists its sources again after each write, so one of
the two always sees the other. Timely files cost no request, and nor do reports.

Left until the leader's next round: files that someone else copies in, and a deletion that fails, which is logged. A report could find those only by [listing 6 M names a week](digests.md).

### Drops after a restart in a sink outage
After each 10 minutes of outage, every node sets its counts aside and writes them once it can. Agents repeat the last 15 minutes to a restarted leader, so the two overlap.
Readers already take the highest count. The rule has a unit test, and no real outage of that length was run.

The counts were in memory only. They are now [kept on disk](bugs/drops-forgotten-in-an-outage.md), and that rule is gone.

## No observer can tell

| Issue | A harmless history | A harmful one | What is the same |
|---|---|---|---|
| The only voter's old disk | The other node is off. The voter stops at time T, and both start | The same, but the voter commits one more entry after T, publishes nothing, and its disk is put back to T | Both disks, the sink, and so every message |
| A left sink vouches | A cluster of one stops at T, and starts | After T the sink goes away, and the cluster moves to another and grows. The voter's disk and file are put back to T, and the old sink returns | The disk, the file and the old sink, none of which names the new sink or nodes. Until one of those calls, nothing else reaches the voter |
| A rise of the RTT from a sender that pauses | The sender's timestamp clock stands for 50 ms, as a suspended virtual machine's can | A queue of 50 ms forms between the sender and the tap | Every header and time. `a_sender_whose_clock_stands_for_a_moment_gives_the_same_packets_as_a_rise_on_the_way_from_it` compares them |
| A pipe's statistics that come after its records are due | The tool drops nothing, and says so after a minute | It drops a connection's last packets in the first second, and says so after a minute | Every byte of the pipe until that record has been published |

In the first two, refusing both histories would make every restart of a small cluster wait for the operator. The first loss could be prevented, though not noticed, by a second vote.
[That was rejected](seats-in-the-log.md), since neither node could then retire the other.

## Tried and not kept

[The patch](experiments/last-rows.patch) has all of these, with the tests named `measure_` that gave the numbers. It applies to the commit that added this file. They ran once each, in debug builds, and no speed was measured.

### Frames that spill from a full ring
One CPU sent 2,000 frames to a stopped reader with eight rings of 1 MiB, 20 times.

| The kernel's fanout | Dropped, of 40,000 |
|---|--:|
| A ring for each CPU, which spills when full (the product's) | 15 |
| The same without spilling | 7,951 |
| One ring until it is full (`PACKET_FANOUT_ROLLOVER`) | 0 |
| All rings in turn (`PACKET_FANOUT_LB`) | 0 |

Both cures make all receive queues share a lock or a counter for every frame. The loss needs a stall that fills a ring, is counted, and is a gap. So a cure should first be timed on a card with many queues, and we have none.
With several senders, [a second cause showed](live-cores.md#frames-lost-in-rings-that-have-room).

### A clock error that begins and ends
When a link's probe is replaced, mark the record if a tap is still showing copies and has not come to that probe. Both forms pass the issue's test.

| The tap has not come to it if | Sound uploads that are marked, of 1,000, when that tap misses 1% and 5% of the segments |
|---|---|
| it is owed copies | 75 and 323 |
| its stream ends before the probe's | 0 and 0, and none with 5% and up to 480 ms between the taps |

The second is promising. It needs the probe's end in the state, which took `Vantages` over its limit of 192 bytes, and it adds a test to the fast path. The patch neither stores that end nor covers trains,
so its records would depend on where batches end. The accuracy gate was not run.

### A clock error of over `idle-timeout`
A SYN looks among the dormant connections, and its record is `ambiguous` if one of them may have begun with it. Of the two records of a connection that stays open, one is then whole, and the issue's test passes.
For a connection that closes, both stay whole, since nothing is remembered of it. The first record has left before any sign comes. And every SYN of a flood would pay a look-up in the largest table.

### A takeover without the predecessor's tallies
Making it a gap passes the issue's test, and fails two of the other nine tests of takeovers. The successor gets the same messages whether or not a frame was stamped differently, so every upgrade would be a gap at every tap,
which marks new connections for 298 s. The fault needs the host's own TCP on a veth, within 3 µs of the one batch's end at which its shard changes agents.

### A pipe's first statistics
Wait for them from the pipe's start, as for later ones.

| They come after | No batch leaves for | Marked |
|---|---|---|
| 15 s | 15 s | all, so the issue's test passes |
| 60 s | 19 s | the last 2 s, as before |

Most tools give statistics only at their end. So each start of such a pipe would hold up the whole cluster for 19 s, and gain nothing.
