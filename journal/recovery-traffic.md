# Recovery on full links

## Problem
On [separate machines](full-load.md), recovery competed with the feed for each node's link. After a [site cut](site-cut.md), seven nodes
needed 50 s to be on time again, and ended with 95 to 179 shards each. The simulator had never shown either, because its links had no limit.

## Method
The simulator can now narrow the link into each node, and its streams then share it equally. Raft and reports do not use it, and processors
have no limit. Seven nodes in three sites take 150,000 packets/s from 42 taps in batches of 2 s, unfolded. *Headroom* is a link's rate over what it
carried before the fault. Bytes are those of the 92 s that follow, in seconds of one node's usual intake: with no fault, 319 of slices and 379 of copies.

    cargo run --release -p crosstap-sim --example recover -- site-cut --headroom 2

Each figure is one run of seed 0. The system is chaotic near its limit, so a difference of a third in late records means little.

## What the traffic was
I expected the failover itself to be the cost. It is not: the heir already holds the second copy, and the resent slices are 1 of the 320.
So neither a standby that keeps its shards loaded, nor taps that resend less, was built. The bytes were elsewhere:

| Cause | Change |
|---|---|
| A store that took over 1 s was sent to another disk too. On full links all did, which doubled the copies and kept the links full. | A store must also take three times as long as the commit's median one (1dc8644). |
| A commit over 5 s got its node fenced if half of the others' were under 2.5 s *old*. Long commits are young for a while too. | It must take four times as long as the median node's longest of the last 10 s (fffb290, a657219). |
| A node that came back fetched every shard's whole state, at 50 MB/s for the whole cluster. | The target becomes the standby, and takes over when the old deltas have expired (fffb290). |
| Repair copied deltas with under 10 s to live. | Those with under 15 s are left, unless the holder stays away for 30 s (b39eebd). |
| Nodes that caught up more slowly than others shed an eighth of their shards, and got *one* back every 20 s. That was the 95 to 179. | Shed only while the others keep pace with the clock, and get half back (fffb290). |
| A node back from a partition reported its old commit as stalled, and got no shards for 30 s. | Only the current epoch's commit counts (a657219). |
| Heartbeats waited seconds behind a slice message, and the node was fenced for missing that tap. | Part of a message counts as hearing the tap (4ae8725). |

## Before and after
*After* has the first five changes, and still holds credit back as in the second row of the next table.

| Fault, headroom | | Copies | Fetched | Healthy nodes fenced | Worst delay, s | Late records | Behind for, s | Uneven for, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| kill, 3 | before | 382 | 11 | 0 | 23.5 | 0 | 31 | 29 |
| | after | 383 | 5 | 0 | 23.7 | 0 | 32 | 29 |
| kill, 1.7 | before | 518 | 12 | 0 | 31.7 | 87 | 91 | 32 |
| | after | 381 | 5 | 0 | 26.4 | 0 | 39 | 30 |
| site cut of 15 s, 3 | before | 427 | 45 | 0 | 32.1 | 14,767 | 31 | to the end |
| | after | 403 | 12 | 0 | 33.3 | 21,634 | 27 | 27 |
| site cut of 15 s, 2 | before | 937 | 59 | 5 | 79.0 | 366,594 | to the end | to the end |
| | after | 393 | 11 | 0 | 35.0 | 48,779 | 35 | 76 |
| all links at a fifth for 15 s, 2 | before | 1,056 | 20 | 7 | 72.3 | 437,460 | to the end | to the end |
| | after | 379 | 0 | 0 | 37.5 | 78,251 | 59 | 0 |

The killed node is away for 25 s. These shards are small enough to be fetched at once, so waiting for their deltas shows only on separate machines.

Real processes were run too, in namespaces: six nodes with links shaped to 36 Mb/s, 500,000 packets/s, and a site cut of 15 s. Before (47afa8c) and after (b39eebd),
67,120 and 66,905 records were late, and 85 s after the cut nodes had 27 to 33 and 31 to 33 shards. The processors were 80% busy, so that says little.
A first pair of runs at three times the load was limited by them outright, and neither caught up.

## Priority for second copies
Four rules were built, in [one patch](experiments/copy-priority.patch). Each cell has the late records, and the worst delay in seconds.

| A node holds back its taps | Site cut, 3 | Site cut, 2 | Links at a fifth, 2 |
|---|---|---|---|
| never | 21,751; 33.4 | 65,666; 35.8 | 87,749; 44.2 |
| while its own store is overdue, as before | 21,634; 33.3 | 48,779; 35.0 | 78,251; 37.5 |
| to the step that it waits for, while others' copies arrive | 18,755; 31.2 | 85,338; 44.9 | 77,935; 44.0 |
| wholly, while others' copies arrive, for up to 2 s in 3 | 0; 29.8 | 17,736; 33.0 | 61,353; 36.2 |

The old rule acted on the wrong link: a node's own copies go out, and its slices come in. The last one won here, and was landed (4ae8725).
Two steps of credit in place of four helped in one column and hurt in another.

**It was taken out again, and the first rule stands.** On [separate machines](full-load.md#with-folding-and-batches-of-2-s) one stream moved only 30 to 50 MB/s,
so under a backlog some copy was always arriving, whether or not the link was full. The taps then had a third of the time, and a third of 450 MB/s is less
than their 183. That cluster stayed 30 s behind with its links half empty. The simulator's streams have no limit of their own, so it could not show this. The
next run changed the load and the rule for slow stores as well, so the blame is arithmetic and not a comparison. A rule that helps would have to know that the link is full.

The same run showed that the own disk's quick stores pulled the median down. Most remote disks were then avoided as slow, and whole commits went down one stream.
The median is now of remote stores, and at most a third of the disks are avoided. In later runs, nodes sent 0.96 to 1.01 bytes of copies for each one committed.

## Real TCP on a narrow link
The simulator's streams lose nothing and have no window, so the next step used real processes in namespaces. Three nodes take 16 M packets/s from 42 taps,
each through a token bucket of 330 Mb/s that is three quarters full, with BBR. A third of the taps are cut off for 4 s. Delays are from the sink's listings, while the feeds ran.

| Code, each with the rows above | Healthy nodes fenced | Worst delay, s | Late records |
|---|--:|--:|--:|
| aa4ab11 | 1, for missing a tap | 42.4, and growing | 314,962 |
| a longer wait while links stutter, and copies in stripes; two runs | 0; 0 | 30.8; 32.4 | 77,923; 171,276 |
| no second try when all other disks are as slow, and a wire that is 13% smaller | 0 | 29.9 | 0 |

- **Stutter.** A fifth of the taps' segments were sent again. In a minute, a tap's link was silent for over 0.5 s some 400 times and for over 1 s up to four times, as TCP
  doubled its wait. So 2.25 s, which got a node fenced, is only the tail of that. Waiting longer always would break the failover in 4 s. So the leader waits 2 s longer only if some
  owner has lately missed a tap and then heard it again. At first any node counted, and so did one that was rejoining: in the fault test's series of failures,
  a later cut from the taps then took 4.2 and 4.4 s. With owners only it takes 2.3 to 2.5 s. It now [takes two stutters](bugs/slow-fencing-after-a-stutter.md).
- **Stripes are the priority.** TCP shares a link by streams, so 20 streams of copies beside 140 of slices got an eighth of it, and need nearly a third. In four stripes they get
  36%, and only when both compete, which the rule that held taps back could not know. One stream also carries only its send buffer of 4 MB each round trip. On separate
  machines, the last file of a run took up to 5.8 s for 200 MB in one stream, and then 2.4 s for 272 MB in the one node's log that I read. Larger socket buffers would do that too, but need the
  operator's `sysctl`. Splitting the record file would change the sink's layout.
- **Small clusters still doubled their copies.** With two other disks, "most stores are slow" was never true, so each store was sent to the other slow disk too. The log showed it at once.

On seven separate machines at full load's share, no tap's link was silent for 1 s, and no healthy node was fenced. A restarted node was often fenced a second time,
because its boot reached the leader before its first report. It now has the failure timeout for that.

## What is left
Four mechanisms react to a slow node, where five did: going round its disk, shedding, fencing, and the cool-down that limits fencing. Each of the first three now asks
whether others do better. Credit is no longer held back, and moves no longer wait for the cool-down.

- The copies' share of a full link depends on the number of taps and nodes. With three nodes and 42 taps it is a sixth.
- Not repairing expiring deltas meant that two failures had to be about 20 s apart, not 12. That weakened a promise, and [was undone](bugs/promises-that-had-become-weaker.md).
- Reading back cannot keep up with a loaded disk. It now samples all pack files, where one large file used to take its turn for 30 s, and reads
  everything once it finds damage. One flipped bit can still go unseen for a delta's whole life.
- A narrow tap left nodes two batches apart, and shedding then excused its backlog (seed 2000585). Nodes now report how far one tap holds them back (0f95f0f).
- With a headroom of 1.3 and no fault, the simulated cluster falls behind, with 3,880 records late.
