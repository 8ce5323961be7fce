# One connection had sound nodes fenced in turn, without end

**Found by.** A tester, a model that wrote none of the code.

**How it showed.** One tap saw 80,000 packets of one connection, with four TTLs, holes and 64 retransmissions. Its owner was fenced, and so was each next one: 12 to 15 times in 100 s, also after a restart.

**Cause.** Each packet took 0.4 ms in nested loops. A batch of under 50,000 packets was taken to be quick, so it neither excused its node nor counted as hung.

**Fix.** [A bound on work](../a-bound-on-work.md). Every step is timed by its thread's processor time.

**Test.** `a_connection_whose_packets_take_too_many_steps_is_only_counted_and_a_lossy_one_is_not`, the tests of `long_steps.rs`, and `.ci/count-instructions.py`.

**Cost.** Eight bytes for each stream with holes. A connection past the bound has `overflow`, and null loss.
