# Retransmissions with random IP IDs passed for copies

**How it showed.** An independent review found it. Of 100 segments that a sender without timestamps resent after a timeout, up to 6 were dropped as copies, in a whole record.
With new data between the repeats, 21 of 100 connections missed one or two. 0209a84 counted all.

**Cause.** A repeat whose IP ID is up to 2,048 behind the latest packet's passed for a segment that a handover forwarded. A random ID is so in 3% of cases.

**Fix.** An ID that is behind is evidence only if the direction has four packets, and its last three steps between IDs were each within 2,048. A counter passes that, even one that
connections share. Random IDs pass once in 4,000, so about 1 in 140,000 such retransmissions is still missed. The rules that look for a late mirror's first copy ask the same.

**Failed attempt.** Release 0.3.0 did not ask the IDs while a flight was being resent. That missed repeats among new data, and gave a handover after a retransmission 6 false ones. It is gone.

**What was turned down.** Leaving out senders whose IDs skip would also leave out those with one counter for several connections.

**Cost.** A few operations for each packet, not timed. Two bits, which share a byte with the MSS. They are stored in a lane in which 0.3.0 wrote zero, and which it does not read.

**Tests.** In `bursts.rs`: `a_retransmission_whose_random_ip_id_…`, `a_retransmission_after_new_data_…`, `no_retransmission_among_new_data_…` and `a_handover_is_known_…`.
`released.rs` reads a state that 0.3.0 wrote.
