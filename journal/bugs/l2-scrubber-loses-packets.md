# L2: a scrubber's challenges were in no record

**How it showed.** With no fault, a scrubber's two SYN-ACKs and the client's reset left 6 of 8 packets in a whole record.

**Cause.** The reset joins the SYN-ACKs' connection to the client's. That connection was removed first, and the merge then declined it,
because two ISNs had made it an intercepted one.

**Fix.** `join` in `fit/siblings.rs` is the only way to remove a connection without a record, and it cannot decline. Its callers decide
beforehand.

**What was turned down.** Leaving intercepted answers out of the join keeps the packets too, but in a second record, and leaves the
merge free to drop the next kind of state.

**A wrong guess.** The property test first seemed to find a second fault: in about one seed in 100, the summaries' pending handshakes differed from
the joined records'. All such seeds had partial records, whose count is final by design. The totals agree in all.

**A weak test.** Its first form passed on the old code, since random packets seldom answer each other four times in a row. Now half of the seeds
have mostly such answers, and seed 1410 fails without the fix.

**Cost.** None.

**Tests.** `hostile.rs` in `conntrack`. It checks each key's and sender's sightings and bytes, and the bookings' totals, on senseless traffic
with restores, evictions and gaps. CI runs 1,500 seeds, and 20,000 have passed.
