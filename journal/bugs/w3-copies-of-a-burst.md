# W3: a mirror's copies of a burst counted as retransmissions

**How it showed.** Copies that trailed by 64 packets, though only by 0.2 ms, gave 3,850 retransmissions on a lossless connection.

**Cause.** The list of recent packets was cut to 64 unless copies were known to come late, and late meant over 200 µs. At its
full length of 16,384 it forgot packets without a mark.

**Fix.** Copies come in the order of their originals. So the oldest packet stays until its copy has come, a later packet has had its own, or its
time is up. If the list fills meanwhile, the record has the reason `overflow`. A vantage whose copies were awaited in vain is not waited
for again until it shows one, so a tap without a mirror, or a mirror that has stopped, does not fill the list.

**What was turned down.** Keeping every packet for 1 ms cures the first case, but not a first late copy after prompt ones.

**What that fix missed.** An independent review found two things.

- A mirror that dropped its copies for 50 ms was not waited for again, and so could never show one that trails by 64 packets. The rest of the record counted twice, unmarked.
  Now one forgotten packet at a time is kept as a scout. If its copy comes, the mirror is followed again, and the record has `overflow`. With neither IP IDs nor
  timestamps a retransmission looks the same, and 0.3.0 kept such a scout for only 1 ms. It is now kept as long as the others, and believed if the sender had no cause to repeat it:
  it is an ACK that has been passed, or data that is not the last and that no ACK asks for. For data, that needs ACKs on a clock that agrees.
- The long list was searched from end to end for each packet that brought no new bytes. So one connection of 200,000 such packets a second, each sent twice, took 4 to 10 s of
  processor for each second, which is [S1](s1-flood-on-one-key.md) again. A list of over 256 packets now has an index, and that second takes 0.4 s.

**Cost.** A mirrored direction's list is as long as the copies trail: up to 0.5 MB, and 0.8 MB for its index. Its stored form has three more fields, in format 3.
A mirror that stops while over 16,384 packets pass in 50 ms marks the record, since that looks like late copies.

**Tests.** Those on mirrors in `tcp`'s `bounds.rs`, and `work::a_packet_is_compared_with_few_…`.
