# A clock error that began and ended marked nothing (C11)

**Found by** a model, while it wrote the rule for [connections that contradict clocks](../connections-that-contradict-clocks.md).

**How it showed.** One of two taps in series was up to 0.9 s off for a few seconds. A connection that never paused stayed whole.

**Cause.** Only a tap's latest packet was held against its copy, and a busy connection has a newer one by then.

**Fix** (`crates/tcp/src/dedup/vantages/delay.rs`). The probe that times a link is remembered for one more turn. If its copy comes later than the clocks explain, the record is `ambiguous`.
[An earlier attempt](../last-rows.md#a-clock-error-that-begins-and-ends) judged by a tap that had not reached the probe. By our reasoning that would also mark a sender's new data after a timeout, so this one waits for the packet itself.

**Tests.** `an_error_that_begins_and_ends_while_taps_in_series_never_pause_marks_the_record`, and `a_slow_tap_whose_mirror_drops_probes_marks_nothing` for the sound case.

## An error of over the idle timeout
The first tap's record has left before the second tap shows anything, so only the second record can be marked. Every SYN now looks among the dormant connections. Its record is `ambiguous`
if an established one has its ISN, and was seen only at other taps. A device that always uses one ISN at one tap is not marked. The cost is two more look-ups for each new SYN, and was not measured.

Test: `a_tap_in_series_whose_clock_errs_by_over_the_timeout_gives_no_second_whole_record`.

Connections that have closed are [remembered too](../one-clock-estimator.md#closed-connections), where it can matter.
