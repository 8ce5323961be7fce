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

## What was abandoned
The cluster state knows how many connections an abandoned shard had open, and not their packets. To know those, every delta would have to carry the sum.
So `status` names the connections and files, and says that its totals include them.
