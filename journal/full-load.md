# Full load on separate machines

Full load ran for 325 s and every answer that was checked was right, but it took 78 nodes, and 42,015 records were late
when one was killed. **21 nodes kept every promise at 60% of full load.** The limit was what one virtual machine can
receive. The nodes' processors were three quarters idle.

## Machines and method

Virtual machines with AMD EPYC cores and 4 GiB a core, on shared hosts, joined by tunnels that run on the machines' own
cores. Seven sites lie on a line, 10 ms from the next and 6 ms more for each further one, so round trips are 10 to 40 ms.
Each of the 140 taps is a live agent, and the sink is SeaweedFS on 5 to 12 machines in the first site.

    crosstap tap --name NAME --live --generate syn-burst,packets=288,scale=0.6,burst-at=25s,duration=320s,start=START
    crosstap verify PART --sample 1000 --extract SAMPLE     # on each tap machine, for its part of the sink's files
    crosstap verify SAMPLE --sample 1000 --profile PROFILE

`scale` shrinks the packets, the connections and the burst alike. One tap has `--lag 3s`, and one node that does not vote
gets SIGKILL 30 to 35 s into the burst. Delays and late records are the cluster's own figures from `status`, which run
against the late tap's watermark. Each run was made once, and speeds vary by machine and by the minute.

## Results

| | full load | 60% |
|---|---|---|
| nodes | 78: 36 of 8 cores and 42 of 4, with 3 workers each | 21 of 8 cores |
| code | 947019f less a few commits | 947019f |
| length | 325 s | 320 s |
| packets/s | 874 M | 523 M |
| established; half-open, and in the burst | 45 M; 54 M and 144 M | 27 M; 32 M and 86 M |
| read = counted = ledger = sum of all records' sightings | 283,951,635,450 | 167,398,734,593 |
| records; partial or evicted | 1,322,107,364; none | 784,236,643; none |
| sampled connections, all exact | 1,319,767 | 785,016 |
| worst delay before the burst | 24.6 s | 22.7 s |
| in the burst | 28.7 s | 22.7 s |
| with the node killed | **33.1 s, 42,015 late** | 26.7 s, none late |
| wire bytes per packet | 9.75 | 9.76 |
| CPU per packet: nodes, agents | 118 ns, 110 ns | 85 ns, 78 ns |
| packets per CPU-second, both together | 4.4 M | 6.1 M |
| cores that the node processes used | 103 | 44 |
| commits, one copy; in the burst | 2.25 GB/s; 2.5 GB/s | 1.35 GB/s; 1.5 GB/s |
| a node receives; writes | 138 MB/s; 58 MB/s | 320 MB/s; 135 MB/s |
| tables in the burst; peak resident of a node | 24.6 GB; about 0.9 GB, and 1.7 GB on one | 14.8 GB; 1.7 GB |
| Parquet bytes per record | 55 | 55 |

CPU is the processes' own. The tunnels' process took another 40 and 20 ns a packet on the nodes' machines, and the kernel
more. The full-load run was on busier hosts, where up to three of a machine's eight cores were stolen. In each run, at least
one upload to the sink timed out after 10 s and was repeated.

At 85 ns a packet, full load would need 74 of 160 cores. That is arithmetic, and was not run. What 21 nodes would need
is a network that brings each of them about 550 MB/s, with a third more in hand for a failover.

## What one machine can receive

Plain TCP from the tap machines to the node machines, with no crosstap running. Six of the eight cores were idle.

| machines in the test network | MB/s into one |
|---|---|
| 17 (the design's measurement) | 800 |
| 54 | 500 (440 to 565) |
| 75 | 420 (360 to 570) |
| 110 | 260 (180 to 400) |
| 152 (under crosstap; not measured alone) | 160 to 200 |

It falls with the number of machines, busy or not. A socket look-up under the tunnel stands out in the profiles, and may
be the cause. I first took it for a fixed limit and added machines, which made every one of them slower.

With a node killed, the cluster was on time at two thirds of a machine's limit, and not at 72%. A failover needs the rest: taps resend several seconds, and lost
copies are made again. The slowest machine decides, because every commit has a copy on most nodes.

## From 3 nodes to 21

`full,packets=288` for 70 s with no fault, among 54 machines. The three nodes were in three sites.

| nodes | packets/s | per node | node CPU per packet | worst delay | result |
|---|---|---|---|---|---|
| 3 | 75 M | 25 M | 94 ns | 26.3 s | Held, and the sample was exact. |
| 3 | 87.5 M | 29 M | 93 ns | 25.5 s | Held, and the sample was exact. One node was fenced as the feeds ended. |
| 3 | 100 M | 33 M | | | Fell behind at once. |
| 21 | 612 M | 29 M | 86 ns | 25.5 s | Held, with the books exact. Its records were not read back. |

21 nodes carried seven times the highest rate that 3 held, and 87% of seven times the rate at which 3 failed. Nothing
higher was tried on 21. Both sizes meet the same limit, at about 360 MB/s into a node, and near it the worst delay is over
the 24 s that was the aim. Three nodes are worse off in one way: a commit's copies travel in two streams beside 140, and took
1.1 s (median) where those of 21 nodes took 0.3 s.

## Every other attempt

| nodes | machines | load | result |
|---|---|---|---|
| 3 | 75 | 96, 125 and 158 M packets/s | Collapsed, with no failure injected and half of the cores idle. |
| 3 | 75 | 66 M packets/s | Held, with direct writes and an allocator that keeps its pages. |
| 21 | 75 | 50%, with the faults | The nodes held. The sink had all its volumes on one machine, by my mistake, and 7 M records were late. |
| 21 | 75 | 66%, with the faults | A tap machine lost half of its cores to a neighbour. The kill led to 25 more fencings in 25 s. |
| 42 | 110 | full | The generators made only 77% of real time, and taps were given up on. |
| 21 | 110 | 55% | Fell behind at once. One node was fenced. |
| 3 | 110, 152 | 79, 60 and 53 M packets/s | Fell behind at once. In each run one node was fenced. |
| 21 | 152 | 36%, with the faults | Two slow machines trailed. 100,769 records were late when it was stopped, and none partial. |
| 21 | 54 | 66%, with the faults | Recovered with no further fencing: 30.4 s, 2,392 late. Stopped after 100 s. |

## What was changed

**Overload was a collapse, not a lag.** A node that is behind pulled its whole credit over 140 streams, and the few streams
of second copies got their fair share: almost nothing. Stores took up to 8 s, so they were tried on other disks too, and
the node was fenced as stalled. Its heirs then fetched its state and had everything sent again, over links that were
already full. Taps were blamed as well, since a full link looks the same from both ends. [Commit and
failover](commit-and-failover.md) has the remedies (ccb8bb3, 2fb15c5). Sockets also keep only 256 KiB unsent now, so that
a heartbeat does not wait behind megabytes of slices; that change was not measured alone. No cascade was seen afterwards.

**The page cache was a cost and no help.** A node writes 100 to 400 MB/s that is deleted unread 22 s later. One GiB took
3.0 s to write and sync through the cache, and 0.35 s with `O_DIRECT`, so bundles are written directly (5d875c3). With
about the same bytes per node, the slowest tenth of local stores went from over 409 ms to over 39 ms.

**Fresh memory is dear here.** The first touch of 2 GiB took 3.9 s, 0.09 s straight after freeing it, and 1.9 s when it had
been free for 4 s. That is the allocator's delay too, so it now keeps pages [while the budget has
room](bursts-and-hot-spots.md).

**A live generator and its agent took turns.** The generator works in spurts of 17 ms of capture time, and the queue between
them held 2 ms. Together they used 1.3 cores and made 4.8 M packets/s. The queue now holds 100 ms, and the generator has
two threads. The frames are the same.

**`records` failed on S3 when its reader paused.** It reads files ahead, but the requests only ran while the output did, so
a pause of 10 s timed them out. It said so, and exited. They now run by themselves.

## Still open

- A node whose link stays full is still fenced for a stalled commit, although no other node is better off. It loses
  nothing, but makes the lag worse. Second copies have no priority over slices on the wire.
- Repair after a failover copies deltas that expire within 22 s, just when the links are fullest. At 66% a second wave of
  late records came when it was due to run.
- The fewest nodes for full load were not found. These machines would only measure their own network.
