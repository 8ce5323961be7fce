# A tap's stall of a second fails `connections`

**Found by** reading the change that made searches name taps. It was in no release.

**How it showed.** `connections`, and `packets` with a filter, exited with 1 as soon as the leader had not heard a tap for 1 s. Tests that expect 0 could fail on starved cores, though none of 32 such runs did.

**Cause.** The shards wait for such a tap, so the answer lacks nothing up to the time that it gives. It only trails more.

**Fix.** A silent tap is named once its watermark is 5 s from the present, which is how long the shards wait. Shards that go on without it say so themselves, as before. Their word alone would not do: while all taps are silent they stand still, and the answer grows old.

**Test.** `only_a_silence_that_the_shards_wait_out_is_a_brief_stall`.

**Cost.** The present is the asking host's. If its clock is behind, the note can come up to 10 s after the watermark, and if it is far off, at once.
