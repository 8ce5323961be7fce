# An agent that started in an outage had no correction

**Found by** a tester, a model that wrote none of the code.

**How it showed.** Over a thousand whole records had sides of -91 and 111 ms. A successor from an outage then counted 38 to 55 packets twice.

**Cause.** Only the nodes kept the order. When it came, just the last 16 s were put in doubt, and only from the next batch on. A successor took over in batches that it had cut without it.

**Fix.** The agent keeps its correction in `.TAP.clock` beside its spool. Without that file, every part of the backlog says that its clock is in doubt. A successor slews like any agent, and waits until the shards have passed that, and until its predecessor's tallies have the same correction.

**Test.** `tap_buffer::tests::correction` in `crates/protocol`, and `a_live_taps_clock_is_corrected_…` in `crates/cli`.

**Cost.** One small file. A successor without it waits up to 16 s longer. If its predecessor is gone by then, the seam is a gap, and packets there can still count twice.
