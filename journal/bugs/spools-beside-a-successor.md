# Spools were wrong while a successor waited

**Found by.** An outside check by a model that wrote none of the code.

**How it showed.** With the node down, an agent's buffer overflowed while its successor waited. Of the 6,194 packets in its `lost` spool, 2,472 were also in records.
And a waiting successor with a full buffer discarded packets without spooling them, even if it was the tap's only agent. The manual said so.

**Cause.** While no node answers, neither agent knew whether the other exists. The old one assumed that it does not, and the new one that it does.

**Fix.** Every live agent holds a shared lock on a file in its spool directory, and looks for another holder before each write. What it drops from a time in which another may have run is `doubtful`.
A successor spools what it discards, unless another agent surely ran then, or the nodes say that the predecessor has delivered it.

**Left.** Agents with different spool directories [did not see each other](spools-in-two-directories.md). Agents up to 0.7.0 take no lock, so a successor takes nodes of another release that answer for proof of a predecessor.

**Test.** `what_an_agent_drops_while_its_successor_waits_is_doubtful`, `a_successor_that_waits_alone_spools_what_it_has_no_room_for`, and that of `company.rs`.

**Cost.** Four system calls a second.

## The fix kept an agent from starting
**Found by** a tester of the fix, a model. With its spool's disk read-only, a live agent exited with 1, since it could not open the lock's file. The tap was then missing.

**Fix.** It warns, and takes its company for unknown, so what it drops is `doubtful`. Another agent cannot see it then, as with different directories.
The test is `an_agent_that_cannot_announce_itself_in_its_spool_directory_still_feeds_its_tap`.
