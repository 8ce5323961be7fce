# What followed a partial connection's reset was whole

**How it showed.** A [fuzzer](long-property-runs.md) hid packets in gaps. In two of about 90,000 seeds, a gap changed which of two overlapping connections on the same ports took a reset long
afterwards. The partial one was then closed and forgotten. A later packet began a whole first piece, where the run without the gap has an `ambiguous` later one.

**Cause.** A connection that has ended is not remembered, and so neither was its exposure to the gap.

**Fix.** A connection that a gap has touched, and that ends with a reset or is `ambiguous`, leaves a *trace* among the dormant ones: its key, its last packet's time and its exposure. A record that
begins there without a handshake within `resume-window` shares that exposure, and so names the same missing taps.

**Wrong guess.** This was thought to need a memory of every connection while a tap is down. But a record without a handshake is partial anyway if the gap was within `idle-timeout` of that
last packet. So only connections that outlive a gap leave a trace.

**Cost.** About 30 bytes (IPv4) and a place in the index for each trace, for `resume-window`. Traces count in `node_dormant_connections`, and are evicted like dormant connections.
A trace is stored as a tombstone with an exposure, which 0.3.0 always left empty. That release would read it as a tombstone, and mark the record `overflow`.

**Evicted after its reset.** Its fixer saw that such a connection left no trace. There is no room for one then, so it is noted as an evicted dormant connection is,
and records without a handshake have `after_eviction` for a `resume-window`. The first try changed nothing, since the record's `ending` is `evicted` by then, and no longer `reset`.

**Tests.** `outages::what_follows_the_reset_of_a_partial_connection_…`, `outages::a_reset_long_after_a_gap_…` and `outages::what_follows_a_partial_connection_that_is_evicted_…` in `crates/conntrack`. The last was seen to fail first.
