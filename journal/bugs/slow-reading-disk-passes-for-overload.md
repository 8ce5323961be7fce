# A tap's slow-reading disk passes for the nodes' overload

**Found by.** A tester, a model that wrote none of the code. 0.9.0 has it too.

**How it showed.** After an outage of 70 s, one tap's disk took 2.3 s for each file of 2 s. An idle node called itself overloaded, and paused 12 of 16 shards. A sound tap had 38,709 of its
113,622 packets refused, and records were up to 179 s late. With 0.5 s a file the cluster caught up in 20 s.

**Cause,** by reading. `tap_buffer/backlog.rs` charges the tap only its excess of 0.3 s a step, and the rest passes for a backlog that the nodes caused.

**Open.** No cure was tried, and it has no test yet. It belongs with leaving behind a tap that keeps losing ground.
