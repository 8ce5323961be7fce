# Two lanes to a tap's disk

In 0.9.0 one thread did a tap's reads, writes and deletions in turn, and each job either worked or was given up. So [slow syncs lost an outage](bugs/slow-writes-lose-an-outage.md),
and [one error deleted a batch](bugs/read-error-deletes-a-batch.md).

## The rules

- One lane lists and reads, and the other writes and releases. They meet in three places. A file is not released while it is read, a batch is not written while its namesake is read, and
  a write whose step is left to an earlier agent meanwhile is void.
- A read ends in one of four ways: read, gone, damaged or failed. What has failed is tried each second. After 20 s of failures in a row, or [once the tap nears `max-lag`](bugs/read-error-deletes-a-batch.md#the-fix-got-sound-packets-refused), its time is a gap, and the file is tried for the spool, ever
  more seldom, for as long as the agent lives. The next agent finds it too.
- A listing that has failed is repeated: for 20 s if the cluster has a backlog, and for 2 s if it is punctual. The tap then sends what it has found, and goes on listing for the spool.
- A file goes only if each slice is answered or spooled. Otherwise it is renamed, and is the operator's.

## Other options

| Option | Why not |
|---|---|
| One thread, and reads first | A read still waits for the two syncs of a write that has begun, which was 3 s, and for ever behind one that hangs |
| Releases before writes, as in 0.9.0 | Built. While a slow disk's backlog was answered, nothing new was written, and a kill left a gap of 26 s for 8 s away. They now take turns |
| Treat failures as a hang | A hang skips all that is only on the disk. One bad sector would cost the whole outage |
| 20 s for each file | A dead disk with 1,000 files would hold the tap up until it is given up, and cost its new packets too |

With syncs of 1.5 s, 0.9.0 lost 74,639 packets of an outage of 40 s. The same script now loses none.

## The seeded test

`crates/agent/src/keeper/tests` runs the real buffer, store and spool on a real folder, beside a model of the shards. A job is taken, has its effect and is reported in three separate steps, in a
random order with the other threads'. Between any two, a folder or a file may fail, a lane may slow down or hang, the nodes may stop or give the tap up, and the agent may be killed.
It does not kill within one write, whose file has its name only once it is whole.

It [found a loss](bugs/later-note-vouches-for-unspooled-slices.md) that neither the review nor the simulator had, whose spool takes no time.
The first fix passed 60 seeds and failed later ones. It now also covers files that an agent has yet to list or is still writing, and 3,000 seeds pass.
