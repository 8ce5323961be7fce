# Three copies

## Problem
With two copies, two disks that are lost within the 10 s before repair take acknowledged packets with them. On 14 nodes with 6.6 M packets, 0.8.0 lost 12,644 with two disks,
and 40,635 with a site and a disk 5 s later. `status` went on counting them.

## When a third copy is needed
| Rule | Fault |
|---|---|
| Always | In a cluster of three nodes or sites, one failure stops all commits. Two copies do not |
| Whenever three are up | One full disk among three still stops them |
| Only from disks that are quick | A moment of congestion ends commits with two copies, which is when a site is likeliest to go |
| **Whenever three are up and quick, or five are up** | Chosen. Two bad disks never stop commits, and a large cluster never excuses a copy |

Disks and sites are judged alike. These options differ in safety, and were judged on paper. The rule for the first two copies is [unchanged](copies-in-two-sites.md).

The number is part of the cluster state, since repair, draining and `status` must agree on it. Two lost disks may be two voters', so `init` then takes five voters from five nodes on.
An independent check (a model) found that three sites do not do for a site and a disk: two voters go with the site, and the disk can be a third's.

## What it keeps, and what it costs
14 nodes in seven sites, 256 shards and 14 taps, as processes, with one run each at 87fc4949. Every record was held against a run without faults.

| Lost at second 41 | Two copies: packets lost; worst delay | Three copies |
|---|--:|--:|
| Two disks in different sites | 7,135 of 6,557,648; 50.1 s | 0; 19.5 s, and no record partial |
| A site, and a disk 5 s later | 30,873 of 5,892,581; 40.9 s | 0; 25.7 s |

The cost was measured at 98d9448f with seven nodes and 3 M packets a second, three times, with both settings at once on a busy machine without steal time.

| | Two copies | Three |
|---|--:|--:|
| All traffic, MB/s | 17.9; 17.9; 18.0 | 23.9; 24.1; 24.4 |
| The nodes' cores | 0.59; 0.56; 0.69 | 0.63; 0.59; 0.72 |

That is a third more traffic and 5% more processor time. Where the network itself takes cores, as in a tunnel, it is more.

## What was abandoned
The cluster state knows how many connections an abandoned shard had open, and not their packets. To know those, every delta would have to carry the sum.
So `status` names the connections and files, and says that their packets count as committed.
