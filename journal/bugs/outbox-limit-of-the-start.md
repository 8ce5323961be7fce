# The outbox kept the limit of a disk that was full at the start

**Found by** an independent tester of the core.

**How it showed.** A node started with 4 MiB free, and the disk was then freed. In a later sink outage it stopped acknowledging with 1,016 MiB free,
and taps dropped 175,143 packets.

**Cause.** The free space was read once.

**Fix.** It is read every 5 s, and the limit rises with it. It never falls, since the outbox itself takes the room, and a full disk has [its own
guard](h9-copies-fill-a-disk.md).

**Cost.** A `statvfs` every 5 s.

**Tests.** `the_outbox_takes_room_that_the_disk_has_gained_since_the_start`, in the simulator. The tester's run shows that the disk is read.
