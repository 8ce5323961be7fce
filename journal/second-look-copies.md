# A second look at copies, founding and the data's health

An independent review tried to break these fixes with real processes. Each bug's first reproduction passes, except that only one of H10's two was run again.

| Bug | What was tried | Result |
|---|---|---|
| L1, L3 | Disks replaced in turn under traffic. Two of five nodes lost for good in a finished cluster. | **Fixed:** the dead nodes could not be retired, and `abandon` found nothing to give up. |
| L6 | First starts on the default sink, an empty directory, one mounted after `init`, a mock S3, one with a folder marker and one in an outage. `up` and `demo` twice. A lone node without its disk. | All start, the last after `nodes/` is removed. |
| L6 | `init` as root, and nodes as another user in a sticky directory. | **Fixed:** no cluster was founded. |
| L6 | Directories of ea96e91 and 0209a84, on a directory and on S3, with their own and other credentials. | **Fixed:** all four ran under other credentials. One then belonged to the wrong cluster for good. |
| L6 | A mount point that is bare at `init`. | **Fixed** if `/etc/fstab` lists it, and otherwise [open](bugs/l6-another-clusters-leftovers.md). |
| L6 | An empty local directory made after `init`, or a sink below one. | The founder waits for its marker, as the manual says. Left so. |
| L5 | The same recording with `idle-timeout = 30d`. | Its end makes one commit of some 44,000 files, which [drain slowly](bugs/l5-commit-of-many-files.md). |
| H10 | 80 s with a timeout of an hour and ten commits a second, through 14 crashes: some with empty disks, and three of all nodes. | All 8,656 records are exact. |
| H10 | Chains of some 200 deltas from both releases, then the upgrade and four empty disks. | The chains shrink, and every committed packet is in the sink once. |
| H10 | Whole deltas at a quarter of the commits in the tracker's random tests. | All pass. No test needed the eviction filters in a whole delta, so one was added. |
| H5, H9, H15 | Their reproductions, and H9's with one shared disk. | They pass. |
| W7 | No taps, awaited, late, paused, stopped, restarted and retired ones, replays, and a finished cluster's restart. | **Fixed:** a 503 whenever live taps started after an idle time. None was missed. |

Five kinds of test had never been seen to fail: those of a hung Raft log, an unreadable copy, changing voters, data directories and stale objects.
Each fails with its fix switched off.

## A third look, at these fixes

| Fix | What was tried | Result |
|---|---|---|
| A directory's owner | ea96e91 and 0209a84 each found a cluster over another's pieces, take traffic, and are upgraded. | **Fixed:** all three nodes refused their own directories. One that has stored nothing since [still does](bugs/l6-another-clusters-leftovers.md). Other credentials are refused as before. |
| `abandon` when idle | Two of five nodes of a finished cluster stop, and return. | It shows `STOPPED` and is not ready meanwhile. Afterwards there is nothing to abandon. |
| `/etc/fstab` | Read only. | `init` resolves every listed mount point, so an unrelated one that hangs might hold it up. That was not tried. |
| The data alarm | Read, and its tests run. | Nothing found. |
| [A live replay](bugs/w1-recording-among-live-taps.md) | On the taps of a killed replay, a running agent, a stopped one, and one that was retired. | It takes over only from the replay. A retired tap needs `add-tap` first, as the message says. Beside refused taps, it still plays and finishes its new ones. |

Each of the 18 expected failures of that moment names its message, and failed with it in five or six runs on an overloaded host. None asserts on elapsed time.
