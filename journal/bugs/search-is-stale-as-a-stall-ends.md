# As a long stall ends, `connections` is 12 s old and exits with 0

**Found by.** A tester, a model that wrote none of the code. 0.9.0 has it too.

**How it showed.** An agent was paused for 10 or 11 s. For up to 0.3 s after it woke, a search lacked up to 34 connections and said nothing, in 4 of 10 stalls.

**Cause,** by reading. The search goes by the tap's state, which is `live` again before the shards have caught up. Nothing compares the answer's own time with the present.

**Open.** No cure was tried, and it has no test yet.
