# Captures that stop or start under a second apart

**Superseded:** captures now [cover only their span](../capture-spans.md), and the code described here is gone.

**Found by** an independent review of the fixes, and the rest by its fixer.

**How it showed.** One of two captures stopped 0.95 s before the other. 23 of 375 records were whole and `one_way`. A first fix left the same
for captures that stop under 0.1 s apart, for those of over 6 MiB, and for a start under a second late.

**Cause.** A gap marks every connection of the last `idle-timeout`. So it began only a second after the end, and a late start needed a second too,
lest captures that one command starts or stops be partial throughout.

**Fix for the stop.** The gap still begins a second after the stop. If the run ends within that second, the connections with a packet after the stop are marked as the tracker
finishes. The others are exactly those of captures that stop together. Nothing new is stored: the cluster state has the end of the feed and the start of the gap already.
A mark so narrow needs little evidence, so for a large capture a silence four times its longest will do. A small one that provably stops over 0.1 s early has a gap at once.

**Fix for the start.** From 0.1 s on, evidence that needs no clock counts. A tap shows a SYN or SYN-ACK, and none shows what the other side sent next, though the late tap has the rest.
Or five new connections answer what no tap shows, until the tap starts and never after. Busy traffic that is joined in mid-connection counts from twice `max-skew` on.

**Failed attempts.** Counting old connections among those five called a sparse tap late, in one of 28 generated sets.
Beginning the gap at the last frame made all records of a short capture partial whenever one signal stopped two tools a few milliseconds apart.

**A fault of the fix.** An independent tester of the fixes found that a large capture's mark began only when those four silences were over. After a lull of 0.1 s and a stop 1.3 s early, 40 records
were whole and wrong that 0.3.0 had marked. The silence is still needed as evidence, but the mark now reaches back to the last packet. A stop within those four silences cannot be told from another lull, and marks nothing.

The same tester stopped small generated captures 0.7 s early, and 3 of 12 sets still had wrong whole records, since none of their busy directions was answered after the stop.
A small capture in mid-traffic now gets the narrow mark too, once the others go on for more than twice `max-skew`. That leaves 1 of the 12, at 200 packets a second.
A start 0.7 s late went unnoticed in 8 of the 12, where few connections begin. It now also counts if five directions are joined in mid-connection, and the lead is over twice `max-skew` and four times the tap's longest silence.
That leaves 3, all at 200 packets a second. Asking only half a second of an answer to unseen packets left 6, and was dropped. Neither change added a mark in 200 sound sets that were cut at one instant, with clocks up to 0.4 s apart.

**A second fault of the fix.** Another tester of the fixes found that the gap began four silences and a second after the stop, a second later than in 0.3.0. After lulls of 4.4 s, the 40 connections that
the stop cut off timed out first, and were whole. So were connections that only the stopped tap showed, in 11 of 199 generated sets that stopped 1.3 or 2 s early. The first reading knows where all files end.
If one goes on for over a second and four silences, the gap now begins at the last frame. Clock steps are taken out of those ends, which can cost one more reading.
That tester also found that busy traffic counted only for a start up to a second late, so 1.2 or 10 s went unnoticed among long connections. That bound is gone.

**Beside a long pipe.** Its end, and that of a separate `tap --read`, is not known beforehand, so there the gap still began a second later than in 0.3.0. One stored time stood for both the narrow mark
and the gap. `Stop::gap_from_us` now works the gap's start out from that time and the end of the feed, so nothing new is stored. Where the ends are not known, the four silences count as at most 8 s,
so that the busy connections cannot time out first.

**Connections that wake together.** A tester of the fixes had a link that was idle for 150 s, until a pool of connections woke. That passed for a late start, and 1,329 of 1,508 records were partial without need.
It no longer does if another tap, which was running, shows the other side of each of the first connections from within 0.1 s on only, and nothing one-way before.
Allowing twice `max-skew` there hid a start just after the pool's first round. So did measuring the 0.1 s from the tap's first frame, and not from each direction's.

Another tester showed that "nothing one-way before" looked only at the first samples. A late start passed whose evidence lay beyond a third tap's, and 200 of 840 records were whole and `one_way`.
Every other tap's sample must now reach the start, and hold all its directions. So beside a large capture, a pool that wakes late is a gap again. `ends::connections_that_wake_together_hide_…` was seen to fail first.
That needless gap is open, and `ends::connections_that_wake_together_are_no_late_start_though_beyond_…` is expected to fail. Mending it would take all directions of a large capture, which no bounded sample holds.

**Cost.** If a large capture's clock is behind, by too little to be corrected, connections with a packet in that last moment are partial without need. Busy captures that start 0.1 to 1 s apart
have partial records for their first `idle-timeout`. Beside a long pipe or for a separate `tap --read`, a lull of over 8 s after busy traffic, which lasts until the end, is a gap even if earlier lulls were as long.

**What cannot be known.** If no other tap shows the pool, take a capture of connections that were busy all along, and cut off its first 150 s. Those are the bytes of the pool that slept. The first needs a gap, so both get one.

A start under 0.1 s late marks nothing, so a connection of that moment can be whole and lack packets. The same bytes come from a sound capture in which that connection's other side took a path without a tap.
A gap would be safe. But tools that one script starts differ by that much, and it would mark all of a short capture. A narrow mark would have to last as long as those connections, so it would have to be stored.
A start of up to twice `max-skew` late goes unnoticed too if the taps' samples share no handshake, as on very busy links: the same bytes come from a clock that is ahead.
On a light link, a start or stop within a second and within four of its longest silences can pass for one of them.

**Still open.** Where the ends are not known, a connection that times out in the 1 to 8 s before the gap begins is whole, as in 0.3.0. It had been silent for the rest of `idle-timeout` at the stop.
Its record would have to wait until the other taps have gone on or ended, and marking it at once would hit captures that stop together.
When it times out, a capture whose link lulls until all end, 3 s later, and one that has stopped while the others go on for a minute have given the same bytes. The first needs no mark, and the second does.
Waiting means holding up to 9 s of all other taps' packets, which no memory budget bounds. A shorter doubt only trades this for gaps in sound captures that end in a lull, and leaves the first second.

**Tests.** In `crates/analyze`: `ends::a_capture_that_…`, `ends::a_long_capture_…`, `ends::captures_that_…`, `ends::a_busy_capture_…`, `ends::a_start_later_…`, `ends::a_start_over_…`, `ends::connections_that_…`, `ends::beside_a_long_pipe_…`
and `ends::a_late_start_shows_…`. Those of the pipe and the pool were seen to fail first. In the cluster: `captures_that_stop_a_moment_apart_…` and `the_gap_begins_once_the_stop_is_evident_…`.
Expected failures: `ends::a_capture_that_starts_a_moment_late_…`, `ends::a_connection_that_times_out_before_a_stop_…` and `ends::connections_that_wake_together_are_no_late_start_though_…`.
