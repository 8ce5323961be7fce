# Retransmissions with random IP IDs passed for copies

**How it showed.** Of 100 segments that a sender without timestamps resent after a timeout, up to 6 were dropped as copies, in a whole record.
0209a84 counted all.

**Cause.** A repeat whose IP ID is up to 2,048 behind the latest packet's passes for a segment that a handover forwarded. A random ID is so in 3% of cases.

**Fix.** The IDs are not asked while a flight is being resent: after a counted repeat, while no new data is being timed, for a segment that is not acknowledged.
A handover in just that state is counted as 0209a84 counted it.

**What was turned down.** Leaving out senders whose IDs skip would also leave out those with one counter for several connections.

**Still open.** An independent review ran 1,500 written connections. Resent flights are exact, 200 of 200 with random IDs and 600 of 600 with counting ones. With new data
between the repeats, 21 of 100 connections with random IDs still miss one or two, where 0209a84 was exact. `a_retransmission_after_new_data_is_no_copy_…` is expected to fail.
A handover after an earlier retransmission and a partial ACK has 6 false retransmissions, as at 0209a84; before this fix it had none.

**Test.** `a_retransmission_whose_random_ip_id_is_a_little_behind_is_no_copy`.
