# A retry was told that the packets of a file which nobody had read were counted

**Found by** an independent tester of the clients and connectors. 0.4.0 has it too.

**How it showed.** One file of a rotation was out of reach when its turn came, and the agent failed. The file was put back and the command given again. It ended well, with 162,000 packets counted.
27,003 of them were in no record and no spool.

**Cause.** A file's next agent has the same feed, and takes every slice before the committed time for counted unless the shard has refused its step. The shard did not know that the first agent's gap was one of reading.

**Fix.** An agent tells the shards in which time it could not read, and they refuse that time. Of a step that they have a slice of, they refuse all but the first microsecond, by which slices are answered.
A later agent that could read there calls such a slice refused and doubtful. One that meets the same fault calls it counted. The stored form is as it was.

**Rejected on paper.** Refusing the time of every gap would add a span to each answer for every truncated frame. Giving the feed up after a fault would keep a killed agent from being resumed.

**Cost.** The retry fails, and the packets are in its spool, not in the records. A gap that an earlier release declared is not known as unread.

**Tests.** `refeeds::what_an_earlier_agent_could_not_read_…` in `crates/cli` failed before the fix.
