# W3: a mirror's copies of a burst counted as retransmissions

**How it showed.** Copies that trailed by 64 packets, though only by 0.2 ms, gave 3,850 retransmissions on a lossless connection.

**Cause.** The list of recent packets was cut to 64 unless copies were known to come late, and late meant over 200 µs. At its
full length of 16,384 it forgot packets without a mark.

**Fix.** Copies come in the order of their originals. So the oldest packet stays until its copy has come, a later packet has had its own, or its
time is up. If the list fills meanwhile, the record has the reason `overflow`. A vantage whose copies were awaited in vain is not waited
for again until it shows one, so a tap without a mirror, or a mirror that has stopped, does not fill the list.

**What was turned down.** Keeping every packet for 1 ms cures the first case, but not a first late copy after prompt ones.

**Cost.** A mirrored direction's list is as long as the copies trail: up to 0.5 MB. Its stored form has two more fields, in format 3.
A mirror that stops while over 16,384 packets pass in 50 ms marks the record, since that looks like late copies.

**Tests.** The three on mirrors in `tcp`'s `bounds.rs`.
