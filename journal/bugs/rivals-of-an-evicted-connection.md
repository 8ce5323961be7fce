# Whole records that an eviction on the same ports had changed

**Found by** an independent tester of the core, with made-up scraps of connections whose numbers overlap.

**How it showed.** 2 of 9,000 whole records differed from those of a run with enough memory.

**Cause.** A later piece of an evicted connection is marked, but knows less than it would have. So it can let go of a segment that it would have taken.

- The segment then resumed an older connection on the same ports, whole.
- Or the piece was joined to a handshake that was reset, and so was forgotten. The next SYN-ACK began a whole record.

**Fix.** A piece has `after_eviction` if a newer dormant one with that reason was passed over. A handshake with that reason that is reset marks its retries,
for as long as an evicted connection could resume.

**Wrong guess.** 600 seeds of the tracker's random traffic with overlapping numbers showed neither case. So there may be more of this kind.

**Cost.** More partial records on reused ports after an eviction. In that run 8,618 are whole, and none is wrong.

**Tests.** In `crates/conntrack`, both seen to fail first: `eviction::a_connection_that_resumes_in_place_…` and `eviction::a_syn_ack_that_would_have_resumed_…`.
