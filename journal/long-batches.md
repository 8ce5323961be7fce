# Long batches, and how often to commit

## The problem

A tap opens a run for each connection in each batch, and a node looks each run up. With batches of 250 ms that was a fifth of the
CPU and nearly half of the wire's bytes, even with folding. But the 30 s had only 1.1 s left for the batch, the disks and the upload.

## The budget

A deadline begins when the watermark passes a record's last packet, which is at the end of that packet's batch. If the batch divides
the idle timeout, the record closes at the end of another batch, exactly 18 s later. The next commit then came up to 2 s later, by a
timer. If it follows the batch at once, that wait is gone, and a batch of 2 s takes its place.

| seconds from the last packet | 250 ms, timer | 2 s, timer | **2 s, committed at once** |
|---|--:|--:|--:|
| the rest of the batch | 0.25 | 2 | 2 |
| idle timeout | 18 | 18 | 18 |
| waiting for a commit | 2 | 2 | 0 |
| a dead agent, a failover, the commit again | 8.9 | 8.9 | 8.9 |
| left for the analysis, the disks and the upload | 0.85 | -0.9 | 1.1 |

A batch of 3 s would not fit: a site cut of 20 s, 3 s to connect and the batch would pass `max-lag`.

## What was run

All variants are `experiments/rare-state.patch` on 606960c, which takes `BATCH_MS`, `COMMIT_MS` and `STATE_STEPS` from the environment.

- Cost: `bench --profile full,scale=0.004,taps=14,duration=50s,seed=77`, three side by side on four cores of a busy EPYC, once each.
  The chosen variant ran in both groups, and speed is the ratio to it. Its two runs differed by 2%.
- Faults: the fault test's `kill-owner`, `kill-leader` and `tap-3s-late-kill-leader` at 30,000 packets/s, once each. The delay runs from the last packet.
- Seeds: the simulator's first 150, and 50 of the sixth family.

| batch | records, state | speed | wire + commit B | worst delay, s | no answers, s | seeds failed |
|---|---|--:|--:|---|--:|--:|
| 250 ms | 2 s, 2 s | 0.78 | 7.53 + 2.73 | 20.3, 21.7, 23.9 | 2.1 | 0 |
| 1 s | 2 s, 2 s | 0.94 | 4.89 + 2.14 | 20.5, 21.5, 23.9 | 2.1 | not run |
| **2 s** | **2 s, 2 s** | **1** | **4.19 + 1.66** | **20.7, 21.9, 24.1** | **2.1** | **0** |
| 2 s | 4 s, 4 s | 1.04 | 4.19 + 1.52 | 22.5, 24.0, 25.2 | 4.1, fails | 0 |
| 2 s | 2 s, 8 s | 1.05 | 4.19 + 1.22 | 20.5, 21.8, 24.0 | 8.1, fails | 27 |

Long batches cost at most 0.4 s of delay. We had not expected them to save commit bytes. They do, because a delta can hold just
[what one step changed](commit-deltas.md). For the same reason a commit every 4 s saves only 8%, where it once saved a third. It keeps the
deadline, but leaves taps without an answer for longer than a failover may take.

Resident memory rose from 822 to about 920 B a connection in these small runs. A node now holds 2 s of slices at once.

## State less often than records

The experiment commits a shard's records and bookings after every batch, and its state after every fourth, with shards taking turns.
Taps are answered with the state. A new owner replays from there, and exports nothing until it passes the committed records. A gap, an
eviction or a wait forces a commit of state, since a replay would not repeat it.

With only a node killed, records are right and on time. **But a replay needs the same packets again, and a tap may be gone too:**

| scenario | result |
|---|---|
| `site-20s-leader` | 232 connections were exported twice. Their shards could not replay without the site's taps, and exported the old state early. |
| `tap-and-owner-die` | The summaries kept 814,157 bytes that are in no record. The dead tap lost packets from 7 s before its death, where 5 s are allowed. |
| the simulator | 16 seeds with duplicates, 7 with wrong summaries, 4 with late records |

The duplicates could be cured by listing exported connections in each commit, and the summaries by holding bookings back until the state.
Neither cures the 8 s without an answer, or the longer loss with a dead tap: a packet cannot be answered before it is durable. Logging the slices
would make it so, but costs their 4.19 B to save 0.44. For 5% we kept one kind of commit.

## What long batches broke

Much code took a watermark for the present. Each of these would have been up to 2 s wrong:

| what | now |
|---|---|
| A tap's lag swung by a batch, so a stall of 22 s could be given up on. | A tap's capture counts as going on for a batch after its watermark. A silent one counts from its last heartbeat, but from no later than 1.25 s after its last batch, so that the wait ends before busy connections come due. |
| A long wait was named two batches late. | It runs from when the next batch was expected. |
| A node that had not heard a batch arrive began its deadlines at the packets, and counted punctual records as late. | They begin at the batch's end. |
| On a narrow link heartbeats queued behind several batches, and taps were given up on 18 s behind (seeds 5000038, 5000064 and 5000085). | A heartbeat follows each batch's slices. |
| A card's batches were held for 4 s in place of 2.5, since only a later batch released them. | The capture's own time releases them. |
| Nodes that one narrow tap held two steps apart shed shards, which made a record late (seed 2000585). | 0f95f0f |

A gap now covers whole batches of 2 s. It marks records for 18 s on either side in any case.

## Not built

| option | why not |
|---|---|
| A phase for each shard, to smooth the network | Batches would no longer tile a tap's time, which gaps, spools, histories and both checkers rely on. With one phase, a link carries slices and then second copies, so they do not compete. The price is a burst: a node gets 2 s of slices at once, and the time to receive and analyse them adds to every delay. |
| Moving an existing cluster to 2 s | Its shards stand between the new grid's lines, so each would need a gap up to the next, and a half-read file could not resume. Every tap's file would have to change at the same moment. An existing cluster keeps 250 ms, and so does a file that names no `batch`. |
| Booking every 20 or 30 s | A packet must be in the reports within 30 s, of which faults and the commit may take 12. |

Moving a running cluster was weighed again, since 2 s is a multiple of 250 ms and the grids could meet at one capture time, as
[timeouts](changing-settings.md) do. A timeout concerns only the tracker. The grid is in every tap's hello, buffer, spool and history, and in each shard's queue, lag and commit timer.
All would need two grids at once, since a tap holds unanswered steps of the old one, and an absent tap would come back with it. Stopping everything
first avoids that, but not the shards between two lines or the half-read files. The records are the same either way, and a new cluster has the speed.

## Batches that end inside a window

A batch that is no multiple of 250 ms also ends stretches, so its records could differ from `analyze`'s. To make them equal, a tap would have to hold a head back
until its stretch ends in the next batch, after the watermark has passed it. So `init` refuses such a batch, and so does the node that would found the cluster. The file's
parser does not, since an existing cluster's nodes, their replacements and its agents must all still start. They keep their batch, and nodes warn.
That rule [went with folding](review-of-speed-work.md): any batch gives the same records again.

## The fixed cost of a commit

In a profile of `bench` at 606960c, the disk threads took 2.9% of all counted CPU. Checksums were under 0.3%, and Raft with its log 0.4%.

| tried, in a loop over 10 MB files | CPU, ns a byte | kept |
|---|---|---|
| Read stored objects back past the page cache | 0.12, against 0.54 | yes, from 64 KiB up |
| A staging buffer of 128 to 512 KiB for writes, in place of 2 MiB | 0.34 to 0.57, against 0.28 to 0.39 | no |

A direct read also tests the disk each time, where a second cached one tested only memory.

## Checked with the default batch

All 82 scenarios of the fault test passed once, eight at a time on four cores, at b0123fc with the direct reads. With one node killed, paused or cut off,
no shard was silent for over 2.5 s, and the worst record took 22.7 s from its last packet, or 24.0 s with a tap 3 s late. An earlier run of 42, beside a
compiler on the same cores, failed four. Three were starved of CPU: answers took 1.8 s, and agents 4 s to start. The fourth's buffer no longer overflowed, and is now smaller.

Of 3,600 seeds from all six families at 0a940c5, one failed: 2010416 gave up on a tap that really was `max-lag` behind. The simulator kept its
link narrow for two more batches after the fault had ended, which its check does not allow for. The link now widens when the fault ends, and 2,100 seeds of
the families with narrow links passed.
