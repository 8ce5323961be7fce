# The spool filled the disk

**Found by** a tester, a model that wrote none of the code.

**How it showed.** In a long outage the store stopped at a tenth, the buffer overflowed, and the spool left 0.0% free.

**Cause.** Only the store looked at the free room.

**Fix.** The spool does too. Kept packets give way half as early again, since the spool may share their file system and cannot delete them.

**Test.** `a_spool_writes_nothing_to_a_file_system_that_is_nearly_full_…` in `crates/agent`. Only the tester's script fills a real one.

**Cost.** Packets that overflow on so full a disk are counted as unspooled, and lost.
