# One predicate for what is safe

**Problem.** `status`, `retire-node`, `drain-node` and `check-upgrade` each had a list of obstacles, and a step was safe unless one of them objected.
An outside check by a model found [six faults that no list had](bugs/safe-steps-that-were-not.md), and [one that lost data](bugs/restart-safe-with-an-unreadable-disk.md).

**Decision.** `copies/census/safety.rs` asks what the nodes that stay would need: votes, copies, disks, an heir and the sink. Each rests on a node's own report,
made after the question, and a disk's evidence expires after 5 s. `restart safe` is that question for every running node, and `retire-node` asks it for one. `check-upgrade`
reads the answer from the status, since it has to judge a cluster of another release.

**Options that were not taken.** None was built.
- Reading every write back, on every disk, puts a read into each commit's delay. It is done only on a disk that has damaged something.
- Giving such a disk no copies until it has been clean for a while would stop a cluster of one or two after a single flipped bit.
- A full read at each `status` would close the window of 10 s, but let any console load all disks.
- Refusing `drain-node` would break adding a node and draining another at once. A drain loses nothing, so only `drained` asks for the others' disks.
- The others' processors and links are not judged, beyond [stores that keep being slow](bugs/restart-safe-beside-a-slow-store.md). That is the deployment guide's sizing.

**Oracle.** `wipe_a_node_on_the_go_ahead` in the simulator begins one lasting fault, and wipes each node in turn for 30 s if `status` allows it. Nothing may be lost or late.
It also names the sizes of cluster in which the go-ahead must come, so withholding it does not pass.
It caught the first version of the predicate, which counted disks and not their sites: with four nodes in three sites, one full disk and one node away, records took 41 s.

**On de92340c itself.** The fault test's `reads-fail` and `reads-fail-at-times` were copied into that commit, and run at 20,000 packets a second. Both failed with "status allows a restart that would leave one sound disk".
The simulator's oracle was not carried over. The [tests that damage small files](../crates/cli/tests/cluster/damaged_files.rs) were: one lost unshipped records without `registered`, and one admitted a revoked key without `revoked.pem`.

**Where a node deletes its own data, or calls it safe.** Each was read for the same mistake.

| Place | Evidence |
|---|---|
| Deleting a pack file | Each object's commit is decided and the state does not name it, or it is stored anew. The only voter also [needs a second log](bugs/only-voters-last-commits.md) |
| Removing a file at the start | It was never renamed into place, so nobody was told of it |
| Acknowledging, and publishing | The state names two holders, each of which has synced the object, and read it back if its disk has shown damage |
| `restart safe`, `drained`, `retire-node`, `check-upgrade` | The predicate |
| `abandon` | Each holder is retired or says that it lacks the data, and the operator gives `--lose-data` |
| Replacing a damaged Raft log | The boot rule's floor. The damaged file is kept beside it, if it can be read |
| Confirming an admin command | Raft's commit. The only voter also needs a second log, but for commands about nodes |
| `admin revoke` | Most voters have synced it, [by the file and by the cluster](bugs/revocation-by-an-outdated-file.md) |
| Taking a file off the outbox | A synced write to the present sink, whose directory was the same afterwards |
