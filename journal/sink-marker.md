# Telling a sink from its bare mount point

## Problem
With the sink unmounted, nodes made `connections/` under the mount point, called the files published and deleted their own
copies. 15,851 records vanished in 15 s, with no warning. `object_store`'s local store makes missing parents, up to the sink itself.

## How to know the directory
| option | fault |
|---|---|
| the device number at the start | says nothing to a node that starts while the sink is away, and NFS changes it on a remount |
| require a mount point | a sink may lie below one, or on the root file system |
| the nodes' `nodes/NAME.mark` | a node writes it at each start, so also under the mount point; two clusters share names |
| a marker whose name the ledger holds | right, but needs a command and a migration |
| **a marker named by a keyed hash of the cluster's secret** | none found: the secret already lasts as long as the cluster |

Only the last was built; each other fails a case by construction.

## When a marker may be made
This is the hard part, since making one under a bare mount point brings the fault back. "The cluster has no records yet" was
the first idea, and is wrong for a node that restarts in a quiet first minute. The rule is that no node has ever booted, and a
node makes the marker before it boots. So the check moved to after the node has the ledger.

A sink of the first release has no marker. It is adopted by the node's own old mark. But that release may have left a mark
under the mount point too, so a node that has once seen a marker writes `DATA/sink` and adopts nothing again. New marks have
other contents, so another cluster's sink does not pass for an old one.

`DATA/sink` also holds the path. A node that lacks the marker at a path where it has seen it waits, since the sink is away. At
a new path, while other nodes see theirs, it refuses to start, since the path is probably wrong.

## An unmount during a write
A check before each write leaves a window, and a check after it still leaves files under the mount point. So a write opens the
directory once, checks the marker there, and works with `openat` from that handle. Afterwards the path must still lead to the
same directory, because a lazily unmounted tmpfs dies with its last handle. No handle is kept between writes, so `umount` is not
held up. This took a directory store of our own, 180 lines, which also stopped a failed `stat` from hiding a file in a listing.

## Result
In `sink-unmounted` the directory is empty for 25 s and a node restarts meanwhile. Nothing is written there, and all 112,977
records arrive. A cluster whose very first start finds the sink unmounted still takes the mount point for its sink.
