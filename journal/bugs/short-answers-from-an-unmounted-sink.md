# A sink that was unmounted for a moment gave short answers with status 0

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** After `umount -l` in the middle of a command, `report` counted as little as 1% of the packets, and `records` gave under 2,000 of 26,234 records.

**Cause.** Each request opened the sink's path anew. In the bare mount point a folder read as empty, and a file as expired. Only nodes checked a marker.

**Fix** (`crates/sink/src/store/pin.rs`). A reader pins the directory: its device and inode, and that its markers, `connections/` and `summaries/` are there. Every request checks that on the
handle that it then works with. A command pins once, and the console for each answer, so it outlasts a remount. Keeping a handle open would be simpler, but would make the mount busy.

**Cost.** About four `stat` calls a request. A command fails if the same file system comes back with another device number.

**Test.** `every_request_of_a_reader_fails_while_its_sink_is_away_or_swapped`.
