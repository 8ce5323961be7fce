# L13: after all clocks stepped back, packets piled up in memory

**How it showed.** In 15 s, 3.4 M packets were written to an agent, and none reached its books or its spool.

**Cause.** Packets on an untrusted clock were handed over only with a sealed batch. None is sealed until the clock has reached the old watermark again.

**Fix.** They are also handed over once two batches' time has passed on the steady clock.

**Cost.** None.

**Test.** `strays_are_delivered_although_the_watermark_stands_still` in `crates/protocol`.
