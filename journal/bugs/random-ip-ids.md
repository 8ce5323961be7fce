# Retransmissions with random IP IDs passed for copies

**How it showed.** Of 100 segments that a sender without timestamps resent after a timeout, up to 6 were dropped as copies, in a whole record.
0209a84 counted all.

**Cause.** A repeat whose IP ID is up to 2,048 behind the latest packet's passes for a segment that a handover forwarded. A random ID is so in 3% of cases.

**Fix.** The IDs are not asked while a flight is being resent: after a counted repeat, with no new data timed since, for a segment that is not acknowledged.
A handover in just that state is counted as 0209a84 counted it.

**What was turned down.** Leaving out senders whose IDs skip would also leave out those with one counter for several connections.

**Test.** `a_retransmission_whose_random_ip_id_is_a_little_behind_is_no_copy`.
