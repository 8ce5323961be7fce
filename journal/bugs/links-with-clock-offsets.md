# Wrong figures for a link whose taps' clocks differ

**Found by** a model that tested dc47410d with real Linux TCP, and for the second row by the accuracy gate. All the offsets were within `max-skew`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A delay of 0 for -4 ms | The upstream tap, which usually trailed, showed a probe first because the link lost it. Both taps then counted as first | It keeps its time until the probe reaches another tap | `a_probe_that_the_link_loses_gives_no_delay_although_the_later_tap_has_the_earlier_clock` |
| One loss too many at a capture's start | The fast tap joined with a retransmission. The slow one kept no holes until the series was found, and took its copy for a repeat | That hole is restored | `a_retransmission_that_a_fast_tap_joins_with_is_no_repeat_at_the_slow_one` |
