# W6: missing time went unmarked

| how it showed | cause | fix |
|---|---|---|
| One of two captures stopped halfway, among connections of half a second. 750 of 1,500 records were whole and `one_way`. | Evidence counted only if it came over a second after the end. By then those connections had closed at the other tap. | An answer to a packet that no tap shows counts at once, if the direction was busy at the end. The gap still begins a second later, so captures that stop together have none. A capture that stops between two connections shows too: from then on, and never before, five or more directions answer what no tap shows. |
| After one idle spell of ten minutes, an early end left 3,003 wrong whole records. A short missing file, and a hole between joined files, were hidden too. | A silence had to be four times the longest ever. | Once traffic has gone on for 3 s with no pause over 0.3 s, only silences since then count. Any silence over 0.3 s between two files is looked into. The rate of connections leaves out the longest silence. |
| A file was cut after a frame that is not TCP. All 17 open records were whole. | The run ends with its last packet, and the gap began after that. So did a drop count on such a frame. | A loss within `idle-timeout` after the last packet marks the connections that are open. |

Forgetting every old silence was the first idea. But a browser leaves six connections open after each burst, and its idle link would
have looked cut off.

The search for a clock's step forward had the same fault, so a step after an idle spell went uncorrected. It now also looks into a silence
that interrupts steady traffic.

108 generated sets of 2 to 60 complete captures, with a million records in all, had as many partial records as before.

That missed a false mark. When a route moved to another tap, and that one dropped a single last segment, the old tap was said to end early, and all 240
records of a lab capture were partial. A direction that another tap takes over is no evidence now.

That fix's test failed once it met the one for [captures that stop apart](captures-that-stop-apart.md). Its new tap showed nothing in the last 0.11 s and lacked an
acknowledged segment, just like a capture that has stopped, and was rightly called missing. The test's new tap now shows a later frame.

A route that returned to a tap which had it before was not seen to be taken over, so the detour's tap was called missing. Each direction's first and last time at a tap are the same
for a sprayed tap that has stopped, but its numbers are not. A direction is on a detour if another tap leaps over most of its bytes, or acknowledgements, in one step.
That holds for the detour's start too. Only the longest leap is kept, so a second, shorter detour of the same connections over another tap is not seen.

An independent tester of the fixes found that an ordinary ACK passed for such a leap. A tap in series that started 60 s late had no gap, and 300 of 600 records were whole and lacked its sightings.
The leap must now be longer than any at the supposed detour. 0.3.0 had a sibling: a connection that ended at both taps within a second was taken to have moved from one to the other.
It must now go on at the new tap, in its numbers or for over a second. Test: `gaps::a_tap_in_series_that_starts_late_…`.

## Tests
In `crates/analyze`: `gaps::an_early_end_among_short_connections_…`, `gaps::an_idle_spell_…`, `gaps::a_route_change_is_no_gap_though_…`, `gaps::a_route_that_returns_…`, `gaps::a_detour_…`, `clocks::an_idle_spell_…` and `gaps::a_loss_after_the_last_packet_…`.
