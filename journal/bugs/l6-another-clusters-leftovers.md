# L6: a cluster took another history's objects, directories or sink for its own

What is open below was closed by [stating the founding and the sink](../stated-sink.md), which replaced the guesses described here.

| How it showed | Cause | Fix |
|---|---|---|
| After `--force-vote`, one crash left 34 to 50 shards unreadable. | Epochs repeated, and a disk returned the stale object of an id. | Disks, fetches and garbage collection go by id and checksum. |
| Nodes that had lost only `raft/` founded a cluster over their pieces. | Founding looked only at the logs. | Each node reports whether it has pieces, and none is founded while any has. |
| A node with an empty disk and its first configuration founded a second cluster on the sink. | The same. | The founder waits while the sink has any node's mark, or cannot be read. Removing `nodes/` is the way on. |
| A new cluster ran on an old one's data directories, and exported nothing. | Nothing tied a directory to its credentials. | `DATA/cluster` holds the name of the cluster's marker. |
| A first start marked an unmounted sink's mount point. | Any node of a new cluster marked whatever was there. | Only the founder marks, and it takes no empty directory on its own disk. |

A flag for founding anew was rejected: left in a unit file, it would switch the check off for good.

An earlier release's directory names no cluster, but its connections do: each lies in the shard that the cluster's secret key gives it. The node
reads up to 4,096 of its newest deltas, refuses at a misplaced connection unless more have fitted than chance explains, and adopts the directory after 32 that fit. With fewer it goes by the markers
in the sink that it last used. If those do not tell either, it runs, and is judged at a later start. State without connections does not depend on the key.

**Failed attempts.** The markers alone did not cover S3, and `init` on the old sink added the new cluster's, which then got the directories.
Reading the largest deltas locked a cluster out of its own directories, if an earlier release had founded it over another's pieces: those can stay on the disk.
The founder also replaced `init`'s marker, which it cannot do to another user's in a sticky directory.

**A mount point that is bare at `init`.** `init` left the marker in it, unless `/etc/fstab` listed it. The cluster then ran on the mounted directory, but wrote under the mount point, in
silence, whenever the mount was away. Now `init` leaves a note that is no marker, and only the founder marks. The founder also consults `/etc/fstab`, and touches no mount point of another
name, since a hung one stalled `init`. `init` warns after 10 s if the sink itself hangs.

If the mount is still away at the first start, and is not listed, the directory is exactly like one that was made for the records, and becomes the sink. Refusing both would stop every first start after
`mkdir` and `init`. Nothing is lost then: the records are in that directory. Nodes on other hosts do not confirm it. A later mount hides the marker, so records wait in the outbox, and the warning says where the earlier ones lie.

**`init`'s note stays under such a mount point,** as an independent tester of the fixes found. A lone node that later started with an empty data directory while the mount was away founded a second cluster
there. Its records were hidden when the mount was back, but not lost. Now a founder that takes an existing directory without the note leaves a file beside it, and with that file there the note counts for nothing.
`a_mount_point_that_init_saw_bare_…` was an expected failure, and passes unchanged.

**Open: where the founder cannot write beside the sink,** or the mount point is further up. The first founding can then change only the data directory and the mounted file system, and both are away at the second.
So the second start reads the same bytes as a first one after `mkdir` and `init`, which must found, and no fix is possible. A note that expires would stop first starts that come late. Listing the mount in `/etc/fstab`, or
mounting before `init`, prevents it. Expected failure: `nor_is_a_bare_mount_point_beside_which_…`.

**An earlier release's directory with no connections, and a sink on S3,** stayed without an owner at every start. Now the first cluster that uses it is noted in `DATA/cluster.presumed`, and
others are refused. Connections or a marker outrank that note, and the refusal says how to undo a start that was a mistake. `an_earlier_releases_directory_shows_its_owner_…` was an expected failure, and passes unchanged.

**Open: that first start.** Those releases stored one thing that depends on the credentials, the shard of each connection, and left no marker on S3.
Without connections, two clusters of one configuration leave directories that nothing tells apart, and an upgrade must take its own. So no fix is possible. Such a directory has no connection to put in a wrong shard.
Expected failure: `the_first_start_on_an_earlier_releases_directory_…`.

**A cluster that was founded over another's pieces** by an earlier release, and had stored next to no connections since, was refused its directories. Its pieces look like the other cluster's,
but its Raft log does not name them. After a misplaced connection the node now judges again, by the deltas that the log names. Without a sound log it still refuses.

**Cost.** A first start needs its sink. One whose sink is an empty local directory that `init` did not see needs a `touch`.

**Tests.** `crates/cli/tests/cluster/founding.rs`, those in `crates/node/src/data_dir.rs` and `founding.rs`,
`a_data_directory_is_refused_under_other_credentials_whatever_its_sink_shows`, `a_cluster_that_has_stored_nothing_over_…`, and `a_stale_object_does_not_hide_a_newer_one_with_its_id`.
