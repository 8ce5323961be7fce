# T2: a tampering could go uncaught by chance

**How it showed.** `promises_hold_through_crashes_and_a_tampered_history_is_caught` failed in 1 of 18 runs on busy cores.

**Causes.** The tampering of a spool needed a twin of whichever slice came first. Those of deadlines compared counts of failures, and
making a record later adds none if a busy machine had made it late already.

**Fix.** The first takes any two slices with as many packets. For the others, every arrival that the tampering left alone is moved to
the start of the run. The honest evidence must then have no late arrival at all, and the tampered one at least one.
