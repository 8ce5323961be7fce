# A stalled agent's batch was not sent by the one that replaced it

**Found by** the simulator, seed 843160.

**How it showed.** The nodes lost power at second 51.8, and the agent stalled at 54.0. Another took the tap at 57.8, and the first woke at 61.5. A key lacked a packet that had been on the disk.

**Cause.** The guess was that the new agent had missed a file. But the old one wrote its files only when it woke, long after that time had become a gap. Its first batch of the outage had been waiting out its 5 s in memory, although no node was in reach.

**Fix.** Every batch is written at once while no link is open. The batch that is open when an agent stalls cannot be saved, as with one that is killed. Its file stays, and the tap's next agent spools it. So the check was wrong too: it now demands a file only if that was written before a later agent took the tap.

**Test.** `an_agent_that_reaches_no_node_writes_its_first_batch_at_once` in `crates/protocol`. The seed's test is no longer an expected failure.

**Cost.** A batch or two is written whenever all of a tap's links are reset.
