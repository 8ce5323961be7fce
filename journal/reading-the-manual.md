# Reading the manual

A model that had not seen crosstap ran it from the manual, `--help` and the program's messages, without the source.
That took 15 minutes on 2027-01-10, on a busy shared machine, with a build of 02860f61. The second upgrade was to 77266b0b.

Three nodes and up to three agents each had a network namespace and their own credentials. `tc mirred` fed the taps from two routers that carried Linux TCP.
Offloads were off, and the taps were microseconds apart. Prometheus had the packaged alerts. There was no systemd, S3, shipper or browser.

## What was done

| Task | Result |
|---|---|
| Drop 3% between two taps | `LinkLoss` fired after 79 s. The link lost 1,865 segments, as nftables counted. All 1,548 connections that were compared had the server's own count of retransmissions |
| Lose a disk, add a tap, restart all nodes, replace an agent, rotate a key, stop two voters | The records had 818,619 sightings: the kernel's count of the mirrored frames, less those from before the added tap was counted |
| Upgrade from 0.8.0 under traffic | 662,382 sightings, as the kernel counted. No record became partial or late |
| The same with 2% loss, and the nodes down for 24 s | 906,016 sightings, as the kernel counted. Of 4,414 records none was partial, and 690 were late |
| Replace a dead voter with a new node, stall a tap for 22 s, retire one, narrow one's link to 20 kb/s | No record was late. The narrow link gave `tap_behind`, and then a gap |

## Where it stopped or was misled

Each of these is mended in the manual.

- The upgrade never said to restart the console. The old one lost the nodes, and its traffic metrics stood still. The old `report` advised deleting roll-ups that it could not read.
- Adding or retiring a tap was said to mark only the open connections. New ones get `after_gap` too.
- With `CROSSTAP_CONFIG` alone, `records --explain` gave no verdict and `report links --by client` no open connections. Both needed `--config`.
- The folder for credentials exists only with the package. No command showed `--spool`, although the upgrade reads files there, and the guide did not mention `--keep-packets`.
- The row for adding a tap left out its entry in the file.
- A sound cluster's `status` had a `clock` line, and 2 s of gap for each tap. `VOTES` was not in the table of troubles. `status` exits with 0 while `NOT READY`.
- `first_seen` and `last_seen` were said to be on the tap's clock. They are on the corrected one.

## Left open

Of one subscriber's 21 lossy connections, 7 had no verdict, although their explanations named the loss.
In the one that was opened, the corrected clocks put the retransmission at the downstream tap 5 µs before the upstream one. That may be the cause.
