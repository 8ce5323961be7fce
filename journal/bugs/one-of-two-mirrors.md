# One of a tap's two ERSPAN mirrors failed, and the gap was 2 s

**Who found it.** An outside check by a model that wrote none of the code.

**How it showed.** In an outage of 60 s, 837 of 1,210 records that lacked packets were whole.

**Cause.** All tunnels were watched together. A gap could not begin before the last packet, so one that was found late was cut short.

**Fix.** [Each mirror is watched by itself](../sources-vouch.md). Batches are kept back while a busy source is silent, so its gap begins at its last frame.

**Test.** `the_time_that_a_busy_source_lacks_is_a_gap_from_its_start_to_its_end` and `a_sound_or_drained_source_has_no_gap`, in `crates/protocol/tests/vouching`.

**Cost.** While one busy source is silent, up to 3 s of the others' batches wait outside the buffer.
