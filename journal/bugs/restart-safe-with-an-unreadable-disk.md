# `restart safe` beside a disk that failed every read

**Found by** an outside check by a model that wrote none of the code. The fix and its tests are a model's too.

**How it showed.** One of three disks took writes and failed all reads. `status` said `restart safe` in 16 of 110 calls. Replacing another disk then lost 8 of 48 shards.

**Cause.** A damaged copy was fetched again, written to the same disk, and counted at once. The disk also passed for checked after a full read, whatever that had found.

**Fix.**
- Once a disk has damaged anything, each write is read back before it is confirmed. If that fails, so does the write, and the copy goes to another disk as it does from a full one.
- Its copies count only after a full read that found nothing, and 10 s with no damage. That covers a disk which fails only some reads.
- Each node writes and reads a test file once a second, so an empty disk shows the fault too.

**The same mistake elsewhere.**
- A copy was deleted after one failed read, and so was a pack file whose header could not be read at the start. Either could be the last copy. The first now stays until it is stored anew, and the second until a start can read it or the operator removes it.
- Objects under 64 KiB were read back from the page cache. The cache is dropped first.
- Reading back was limited to 8 MB/s, so under load a flipped bit could go unseen for a delta's life. All deltas are now read every 10 s, if that takes under half of the disk's time.
- `EUCLEAN` was not taken for damage, so the read was retried for ever.
- One write that never returned stopped a node's repairs. It now counts as refused after 10 s.

**What remains.** Damage that happens between the last read and the loss of the other disk cannot be seen.

**Tests.** `the_go_ahead_is_right_beside_a_disk_that_damages_all_objects_or_some` in the simulator, the fault test's `reads-` scenarios, and `after_any_damage_everything_is_read_until_no_more_is_found`,
`under_load_every_pack_file_is_sampled_soon_and_every_delta_read_within_10_s`, `a_copy_that_could_not_be_read_is_deleted_only_once_it_is_stored_anew` and `a_copy_whose_write_never_returns_is_passed_on`.

**Cost.** One small synced write a second on each node. By arithmetic, a loaded node reads about twice as many bytes as it writes in deltas. That was not measured.
