# Captures that stop or start under a second apart

**How it showed.** One of two captures stopped 0.95 s before the other. 23 of 375 records were whole and `one_way`.

**Cause.** The other tap showed answers to packets that no tap had. But the gap began only a second after the end, so that captures which stop together have none.

**Fix.** With that evidence, which needs no clock, the gap begins after 0.1 s.

**Failed attempt.** Beginning it at the last frame. A gap marks every connection of the last `idle-timeout`, so all records of a short capture would be partial whenever one signal
stops two tools a few milliseconds apart. The exact cure is to mark only connections with a packet after the end. That is a new kind of gap in the tracker, its deltas and the cluster state, and was not built.

**Cost.** Busy captures that stop 0.1 to 1 s apart have partial records for their last `idle-timeout`.

**Still open.** Records can be whole and lack packets if captures stop under 0.1 s apart. So they can if captures start under a second apart, where a round trip can explain an answer to an unseen
packet, or stop so and are over 6 MiB, whose ends are not compared.

**Tests.** `ends::a_capture_that_stops_under_a_second_early_…` in `crates/analyze`. Expected failures: `ends::a_long_capture_that_stops_…` and `ends::a_capture_that_starts_…`.
