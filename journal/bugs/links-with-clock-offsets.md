# Wrong figures for a link whose taps' clocks differ

**Found by** a model that tested dc47410d with real Linux TCP, and for the second row by the accuracy gate. All the offsets were within `max-skew`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A delay of 0 for -4 ms | The upstream tap, which usually trailed, showed a probe first because the link lost it. Both taps then counted as first | It keeps its time until the probe reaches another tap | `a_probe_that_the_link_loses_gives_no_delay_although_the_later_tap_has_the_earlier_clock` |
| One loss too many at a capture's start | The fast tap joined with a retransmission. The slow one kept no holes until the series was found, and took its copy for a repeat | That hole is restored | `a_retransmission_that_a_fast_tap_joins_with_is_no_repeat_at_the_slow_one` |
| `lost_pct` was up to 15 times too high | Segments were counted only once the second tap had begun, which an offset delays | A direction counts them from its start | `the_segments_that_a_fast_tap_shows_before_the_other_begins_have_crossed_the_link` |
| A sound link had loss after 7 s of SYN retries | The second tap's SYN-ACK counted as a late join. That left out all repeats so far, although the second tap had yet to show those of data | Only the repeats of the SYN are left out | `a_loss_behind_the_taps_just_after_a_syn_that_is_answered_at_its_fourth_try` |

The [oracle](../one-answer-for-a-connection.md) had no clock offsets. It now lays each story in series with six, up to 480 ms either way.

## A window probe

The oracle found one more. If the receiver's tap is 300 or 480 ms early, it shows a closed window open again before the other shows the last probe, which then passed for a resent byte and a loss of the link.
The reverse happened too: a lost byte's retransmission passed for a probe of a window that closed only later.

We first tried to count no such byte at a trailing tap after a closed window. That lost real retransmissions at offsets of 20 ms, so it was undone.
Now a receiver's state keeps the acknowledgement that it last repeated with a closed window. That names the probing byte on any clock. A closed window excuses an acknowledged byte only if it cannot have been shown early.
Such a connection takes the large form of its counters. Test: `a_window_probe_is_no_loss_although_an_early_clock_shows_the_window_open`, in series and split.
