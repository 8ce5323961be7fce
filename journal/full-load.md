# Full load on separate machines

## Machines and method

Virtual machines with AMD EPYC cores and 4 GiB a core, on shared hosts, joined by tunnels that run on the machines' own
cores. Seven sites lie on a line, 10 ms from the next and 6 ms more for each further one, so round trips are 10 to 40 ms.
All 140 taps are live (`tap --live --generate`), and the sink is SeaweedFS on 12 machines. After a run every record is
read back to sum the sightings, and a sample by key hash is checked against the generator's truth.

Two properties of these machines decided more than any profile:

| measured with no crosstap running | |
|---|---|
| TCP into one machine, while 21 receive from 49 | 420 MB/s (360 to 570), with six of eight cores idle |
| first touch of 2 GiB of memory | 3.9 s; 0.09 s straight afterwards; 1.9 s when it has been free for 4 s |

The design assumed 800 MB/s. Full load brings each of 20 nodes 430 MB/s of slices and over 100 MB/s of second copies.

## First attempts

| nodes | load | result |
|---|---|---|
| 3 of 8 cores | 96, 125 and 158 M packets/s | Collapsed within 10 s, with no failure injected and half of the cores idle. |
| 3 of 8 cores | 66 M packets/s | Held on 2.0 cores a node, with direct writes and no purging. |
| 21 of 8 cores | half of full load, burst, late tap, kill | The nodes held on 2.2 cores each. The sink, set up wrongly, filled one disk. |
| 21 of 8 cores | two thirds, the same | One tap machine lost half of its cores to a neighbour. The kill led to 25 more fencings in 25 s. |

**Overload was a collapse, not a lag.** A node that is behind pulls its whole credit over 140 streams, and the few streams
of second copies get their fair share: almost nothing. Stores took up to 8 s, so they were tried on other disks too, and
the node was fenced as stalled. Its heirs then fetched its state and had everything sent again, over links that were
already full. Taps were blamed as well, since a full link looks the same from both ends.

**The page cache was a cost and no help.** A node writes 100 to 400 MB/s that is deleted unread 22 s later. One GiB took
3.0 s to write and sync through the cache, and 0.35 s with `O_DIRECT`. Bundles are now written directly.
