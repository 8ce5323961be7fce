# H12: an agent hung on a file that was once refused as too far ahead

**How it showed.** A capture from a fast clock was refused. Fed again once its time had come, its agent never exited.

**Cause.** The first run ended the feed as broken. The second had the same feed id, so it resumed a feed that was over, and waited for acks beyond its end. A read error that does not recur did the same.

**Fix.** The welcome says where the feed ends. An agent that has more holds it back, and its heartbeat makes the node propose `Resume`, which takes the end away. The rest is then counted, or refused if the cluster
has gone past it. A feed that ended cleanly, or within a step, cannot go on, and its agent is turned away with that reason.

**Not taken.** A new feed id for the second run would call the packets refused that the first had counted.

**Cost.** One more command in Raft's log.

**Test.** `a_file_that_was_too_far_ahead_goes_on_once_its_time_has_come`, with real processes.
