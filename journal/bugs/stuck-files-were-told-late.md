# Readers learnt of stuck files up to 2 s after their deadline

**Found by** the fault test's `readers-records-stuck`, once it held answers to the promised 30 s and not to 32.

**How it showed.** The sink took no record files. A search had none of 100 records that were just over 30 s old, and said nothing.

**Cause.** A file counted as late once it had waited 10 s, and the leader says so only every 2 s. With the 18 to 20.5 s before the file is made, that exceeds 30.

**Fix.** The leader also calls files late if one that it saw 5 s ago still waits.

**Cost.** If uploads take over 5 s, readers of those minutes exit with 1 a few seconds sooner.

**Test.** `readers-records-stuck`.
