# A capture that started late or ended early among short connections had no gap

**Superseded:** captures now [cover only their span](../capture-spans.md), and the code described here is gone.

**Found by** an independent tester of the clients and connectors.

**How it showed.** One of two captures lacked five of ten minutes. 2,999 of 6,000 records were whole and `one_way`. Generated traffic showed it too.

**Cause.** The evidence came from the first 2,048 directions of each tap's start. It counted only if no connection was one-way before, and a late start did not use it.

**Fix.** If a tap starts or ends over a second from the others and the older rules find nothing, `census.rs` reads all files again and keeps the same sample of connections at every tap.
Those within the tap's time show how many would look different without it: short of acknowledged bytes, or opened past other taps only. A sequential test then goes
through the connections beyond that time. The older rules stay for differences under a second, long connections and pipes.

**Failed attempts.** Missing bytes alone did not show a tap in series. The routes alone called a route change a gap, until routes that are new or far too common counted against that.
Marking every steady tap that was not shown to be quiet caught 4 more cuts, but marked 12 of 50 sets in which a tap's traffic had ceased. Now it marks none of those.

**Two holes in the fix.** An independent tester of the fixes found both. Two taps in series that were absent together excused each other: 3,000 of 6,000 records were whole and `one_way`.
The test now runs once more without all taps that are absent then. And ports that were used twice were left out, so a proxy left no connections: 20,000 of 60,000 were wrong.
Each use now counts, known by the client's first sequence number. Reused ports are still left out if a tap shows them without any opening.

**In a pause of all traffic.** Another independent tester stopped a capture in a pause of 2 s, and 1,520 records were whole and `one_way`. The pause counted as time without evidence, which ended the test before it reached
the connections after it. A pause still counts against a gap, but no longer ends the test. Leaving pauses out would have made a gap of any burst that is always one-way.
And a last burst of under a second was left out whole, as lying at the edge of the captures. Where only one capture reaches that edge, just 0.1 s is left out now.
In 300 random sets, mostly of bursts, the cuts that left over three wrong records fell from 92 to 47. Of as many sound sets in which the tap's traffic ceased or began midway, 24 have a needless gap, and 18 did before.

**Traffic that moves.** A large capture's end was judged from its own frames alone, so a failover of all its connections to another tap was a gap. `moved.rs` now looks at the other taps around that time.
It is none if nine in ten of the busy directions go on, with no bytes left out, at taps that had not shown them. That can read the files up to that time once more.

**A route that comes back.** An independent tester of the fix found that this rule looked only at the moment of the move. When the route returned to the uncaptured link, 982 of 1,700 records were whole and lacked their answers.
A small capture beside a large one had the same fault in 0.4.0. Now a move excuses an end only if no sampled connection lacks bytes that were acknowledged after it, which takes one more reading.
Where some paths have no tap, or the new one drops packets, such a move is a gap again. `ends::a_large_capture_has_stopped_…` and `ends::a_small_capture_beside_…` were seen to fail first.

Another tester of the fix found that one reused port passed for missing bytes, and made a clean failover a gap. So did any long pipe beside a small capture. Both are mended (`ends::a_reused_port_after_a_move_…`).
Beside a long pipe, a large capture's move is a gap, and a small one's return goes unnoticed.

**ACKs that come back.** That tester also showed that a return went unnoticed if the link carries only ACKs: 400 of 600 whole records had half of their client packets. Only acknowledged bytes were looked for.
Now it is also a gap if five connections, whose ACKs had passed the tap, send new bytes for over 4 s after their last ACK at any tap. Only the time counts in which that tap's capture goes on.
Connections that were always one-way do not count. ACKs that move on to a path without a tap give the same bytes, and now have a needless gap.
In 94 generated sets with a clean move, no count of partial records changed. Both `ends::acks_that_come_back_…` were seen to fail first.

A tester of that fix had five clients vanish after a clean failover. Their servers' one late segment passed for 15 s of sending, and 276 of 300 records were partial. Now only the time since a sender's last
pause of over 3 s counts. `ends::clients_that_vanish_after_a_move_…` failed before.

**Open: a sender's pause.** Another tester showed that one late pause then hides a return again, as in 0.5.0: 20 of 22 records were whole and lacked ACKs. Summing the time of sending since the
last answer was not tried. `ends::a_senders_pause_hides_no_acks_…` is expected to fail.

**Open: needless gaps of a large move.** Any connection with untapped data makes it a gap, though it never passed the tap: a new one on the uncaptured link looks the same. Comparing their share before and after would
miss a return of few connections, and was not tried. A long pipe cannot be read again to find out. And if the new tap's capture stops over a second before the others,
the bytes that it lacks are a gap of the old tap too, from the move on. `ends::a_large_move_is_no_gap_beside_…` are expected to fail.

**Cost.** One more reading, only where captures start or end apart. With the one for [clock steps](clock-steps-that-hide.md), 180 MB of which one file was cut took 1.3 to 1.6 s of CPU, not 0.9 s.
Of 50 generated sets in which all of a tap's traffic moves to another that is in use, 11 more than before have a gap.

**Limit.** A tap with few connections, or a small share that others show too, cannot be told from one whose traffic ceased. 15 cuts in 18 generated sets that were chosen for failing are still unmarked,
with up to 89 records that differ, mostly in their taps and sightings.

No rule can mend that. Cut the last two of ten connections from a tap in series, and the bytes are those of a sound capture in which these two took another path. The first needs a gap, and the second has none.
The other way round, a route that leaves a tap in series for good gives the bytes of a capture that stopped. With many connections a stop is taken to be likelier, so that gap can be needless.

**Tests.** In `crates/analyze`: `ends::a_capture_that_starts_or_ends_between_…`, `ends::a_tap_in_series_…`, `ends::taps_in_series_…`, `ends::a_late_start_or_early_end_shows_…` and `ends::a_tap_whose_short_connections_…`.
`ends::a_capture_that_starts_or_ends_in_a_pause_…` and `ends::a_large_capture_whose_connections_…` were seen to fail first.
`unnoticed::a_late_start_or_early_end_…` and `ends::a_tap_that_the_route_leaves_…` show the limits, and are expected to fail.
