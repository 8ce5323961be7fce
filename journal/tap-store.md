# The tap's store

**A tap writes a batch to its disk when the answer is overdue, and any later agent sends it as part of its own feed.** The same files, kept, show the packets behind a record.

## The problem

Up to 0.8.0 a tap's only copy of an unanswered packet was in memory. An outage of over 44 s at full load dropped packets to a spool that the cluster never took back, and an agent that died meanwhile lost all that it held.
And a record could not show its evidence: of eight staged complaints, one could be read from it.

## Sending again

| Question | Options | Choice |
|---|---|---|
| Whose feed are the old batches? | Resume the dead agent's feed id, or send them in the new feed | The new feed. A shard takes a tap's time once, whichever feed brings it, so no message and no node changes. A resumed id would give exact answers for the last batch or two. But it needs proof that the old agent is dead, and a way out if a third has fenced it |
| Who may send a directory's files? | A lock on the directory, a lock for each feed, or none | None. A lock on the directory leaves a successor without a disk while its predecessor hangs. With a lock for each feed, a second plain agent fences the first and cannot send its backlog. The cluster's welcome fences all others, so the agent lists the files after that |
| When is a batch written? | Always, or when overdue | After 5 s, and at once while no node answers. Always costs 2.2 TB of writes a day at a full tap, for a loss of 2 s in place of 7 in one case |
| What does memory hold of a batch on disk? | An entry for each slice, or spans of time for each shard | Spans. An entry costs 96 B, as much as a thin tap's slice, so its ten minutes would not fit a buffer for one |
| What if the disk cannot be read fast enough? | A timeout, or only `max-lag` | A slow disk makes the tap lag, as a narrow link does. For a hung one that was tried too, and lost: each give-up moved the tap on, so it seemed punctual and was waited for again, while its buffer dropped new packets. After 20 s the tap now has the shards refuse that time |
| May a sent slice leave memory? | | No. If the disk then lost it, the answer could say "counted" of a gap |
| May a written slice be dropped? | | No. It would be in a `lost` spool, and a later agent would send it |

A file's note has what its slices lack: each shard's gaps and committed position, tunnels, lost directions, the clock's moves, the cluster, and whether the clock was only a guess.
An agent that starts in an outage cannot check its clock. The next one checks it afterwards, by when each says that the host was booted.

The simulator showed five faults in the first designs:

- A successor's first step is partial, and its predecessor's file of that step is whole. Taking only the time before the successor's start lost those packets.
- Two plain agents that both start in an outage can each be welcomed in turn. So a file that one cannot send must stay until the cluster is past it.
- A disk hung for 20 s and came back before its files were listed. The tap had begun to skip time by then, so it passed the inherited batches as quiet, and later called them counted. That was in 2 of 560 seeds.
- While the cluster waited for one tap, the others could read no further for lack of memory. That counted as their own lag, and they were given up on.
- With that mended, 8 of 1,500 seeds hung. An agent that came a few seconds after the nodes owed the whole outage. The shard waited until the debt was within `max-lag`, and the tap had no room to send that much. A shard now moves a step for each step that is paid.

A model that tested real processes as a user found three more:

- A limit of 10 s for the whole listing lost an outage on a cold disk, and said nothing. Notes are now read from the start on, between other jobs, and the limit counts from the last progress.
- Refused files were deleted although the spool was full, and its default is a sixteenth of the store's. They now stay.
- A clean stop waited 15 s for answers with no node in reach, and so lost more than a kill.

Ten minutes without nodes, with 14 taps of 1,400 packets a second and a development build: one tap had a buffer of 900 KiB and was killed for 10 s. All checks of counts and gaps passed,
and nothing was spooled. Catching up took longer than the 12 s that the fault test allows for outages of under a minute.

## Keeping

One file has one batch: a table of slices with checksums, an index from address to shards, and the slices. So expiry and answers only delete or rename, and nothing is ever appended to.
A hole needs no record: it is time without a whole file.

The prototype, on 0.8.0 and an overloaded machine, for each batch of 2 s and 12.4 M packets:

| | |
|---|---|
| Bytes | 51 MB, of which 2.8 MB are index |
| CPU for parsing and coding; for the index; for checksums, writing and syncing | 0.98 to 1.7 s; 44 to 74 ms; 20 to 37 ms |
| Finding a connection; an address by the index; an address by reading every slice | 0.4 to 0.7 ms; 0.8 ms; 40 to 90 ms |

The store itself, on three cores of a machine with a load of 70 to 100, and a virtual disk whose host may cache. Stolen time was under 0.1%.

| `store_speed`, 19 batches of a full tap | |
|---|---|
| Bytes for a packet, with the index | 4.15 |
| CPU for a packet: making its batch from frames in memory; keeping it | 69.6 ns; 3.9 ns, or 5.6% |
| An hour, scaled from those 38 s, with the page cache dropped: four addresses | 0.41, 0.45, 0.40, 0.74 s |
| The same for four connections | 0.31, 0.25, 0.51, 0.54 s |

A whole agent, `tap --generate full,taps=1,pps=6250k,duration=16s` into one node, in alternate runs of 99 M packets: 6.9, 7.0 and 6.3 CPU-seconds without `--keep-packets`, and 6.5, 7.3 and 7.6 with it.
That is 6% in all, and within the runs' noise. A real tap also pays for its capture, so its share is lower. An address that is in every shard, such as a busy server's, costs as much as reading every slice.
