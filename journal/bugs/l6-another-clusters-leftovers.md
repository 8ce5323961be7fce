# L6: a cluster took another history's objects, directories or sink for its own

| How it showed | Cause | Fix |
|---|---|---|
| After `--force-vote`, one crash left 34 to 50 shards unreadable. | Epochs repeated, and a disk returned the stale object of an id. | Disks, fetches and garbage collection go by id and checksum. |
| Nodes that had lost only `raft/` founded a cluster over their pieces. | Founding looked only at the logs. | Each node reports whether it has pieces, and none is founded while any has. |
| A node with an empty disk and its first configuration founded a second cluster on the sink. | The same. | The founder waits while the sink has any node's mark, or cannot be read. Removing `nodes/` is the way on. |
| A new cluster ran on an old one's data directories, and exported nothing. | Nothing tied a directory to its credentials. | `DATA/cluster` holds the name of the cluster's marker. |
| A first start marked an unmounted sink's mount point. | Any node of a new cluster marked whatever was there. | Only `init` and the founder mark, and the founder takes no empty directory on its own disk. |

A flag for founding anew was rejected: left in a unit file, it would switch the check off for good.

An earlier release's directory names no cluster. It is refused if the sink that it last used has only other markers, and adopted if that has this
cluster's. Otherwise it runs, and is judged at a later start.

**What cannot be told.** A mount point that was already bare at `init` looks like a directory made for the sink. An earlier release's directory
whose sink is in S3, or is gone, shows no owner.

**Cost.** A first start needs its sink. One whose sink is an empty local directory that `init` did not see needs a `touch`.

**Tests.** `crates/cli/tests/cluster/founding.rs`, those in `crates/node/src/data_dir.rs`, and `a_stale_object_does_not_hide_a_newer_one_with_its_id`.
