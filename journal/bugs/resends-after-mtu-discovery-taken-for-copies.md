# After IPv6 path MTU discovery, the resent flight was taken for copies

**Found by.** A tester, which is a model that wrote none of the code, in release 0.7.0.

**How it showed.** Real Linux sent to 20 customers behind an MTU of 1492. Whole records had 120 retransmissions for the kernel's 300, and lacked those packets.

**Cause.** After a Packet Too Big, Linux resends with the timestamp that it last sent. Without an IP ID, an old timestamp passed for proof of a copy.

**Fix.** A segment that is cut differently from its original is no copy. The state has no list of segments, so two bounds stand in: the end of the segment that is being timed, and a flight of eight or more equal segments. Once the first is known, the others continue its run.

**Test.** `a_flight_that_is_cut_anew_for_a_lower_mtu_is_no_copy_although_its_timestamps_are_old` in tcp's `recuts.rs`, at one tap, split and in series, with and without IP IDs and timestamps.

**Cost.** No state. A flight that shows neither bound is judged as before.
