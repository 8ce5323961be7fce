# The tap agent's threads and clocks

## Threads

A tap has three jobs that can each block: reading its source, writing to a node, and writing to its disk. If any of them
holds up heartbeats, the cluster gives up on a healthy tap and marks records partial. So each has its own thread or task,
and they share only the buffer, under a lock that is never held across I/O or encoding while the tap runs.

Links pull: a link asks the buffer for a message only when its last one has left. Pushing batches into a queue per node
would move a slow node's backlog out of the buffer's sight, where it could be neither dropped nor rerouted after a failover.

Pacing, lag and stalls act on finished batches, not on frames. A paced tap therefore makes the same bytes as one that
runs flat out, and its records can be compared with `analyze`'s in every column.

## Cost

One tap of the `full` profile (6.25 M packets/s, 1,024 shards) for 15 s into one node, on a 32-core virtual machine at a
load of 70 to 90, one run each:

| generator | generator CPU | agent CPU | M packets per agent CPU-second |
|---|---|---|---|
| on the source's thread (f8d0d2a) | 10.6 s | 9.6 s | 9.8 |
| on its own thread (d684ff6) | 11.1 s | 10.2 s | 9.1 |

The first takes 20 s of one core for 15 s of traffic, so it cannot be live. Live generated taps use the second, and
recorded ones keep the first. In the profile, parsing and encoding are about nine tenths of the agent; serialising and
encrypting together are under 2 ns a packet, so sending slices without a copy did not seem worth building. It was
built later (9b76fdc), and saves about 2 ns. A tighter
loop over a generated block, without the checks for outages and sealed batches, changed nothing: 82 to 89 ns a packet
against 83 to 90, in three pairs of runs side by side.

## Clocks

A watermark cannot be taken back. A tap that starts an hour ahead and announces it has promised that nothing happens for an
hour. So a live tap makes no batch until it has heard a node's clock, and it holds that clock as an offset from its own
monotonic one. A step of the wall clock then shows at once, with no message needed, and also while the cluster is away.

Delay only ever makes a node's clock look earlier, so the estimate is the highest sample of the last 3 to 6 s, and the median over
nodes. The windows follow the node's clock and not the tap's: after a pause, the tap reads seconds of queued messages in
an instant, and windows on its own clock would have held only stale samples. The median has since been [replaced by a vote](wrong-clocks.md).

Checked with libfaketime on a live pipe at 10 packets a second: an hour ahead for 3 s and 2 s behind for 2 s dropped exactly 50
packets to the spool, the tap recovered both times, and records were whole again 3 s (the idle timeout) after each gap.

## What was wrong at first

- An agent left as soon as its packets were committed. An empty file has none, so its end never reached the ledger and the
  cluster would have waited for ever. The end now needs the cluster's word.
- A truncated file ended like a whole one. Of 1,846 records, 339 were whole that `analyze` marks partial. A feed can now
  end broken, and stays missing afterwards. For the same reason the end of a live pipe is no clean end.
- The capture reader hides a clock's step back by shifting all later frames. After one frame from the future, the next
  good frame looked like the future too and was dropped. Live pipes undo the shift.
- A pipe that was busy with frames other than TCP was neither quiet nor moving its watermark.
- Credit counted only bytes. 140 thin recorded taps of 40 minutes put 1.3 M offers before the nodes at once, which starved
  their reports: they were fenced, and nothing was acknowledged in 40 s. With at most 64 offers ahead it took 43 s in all; [the fix that stayed](commit-and-failover.md) goes further.
- A cluster of one node lost its leader after 1.1 s. The first one-node test finished before that, and passed.
