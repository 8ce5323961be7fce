# A route change passes for a late start where ports are reused (open)

**Superseded:** captures now [cover only their span](../capture-spans.md), and the code described here is gone.

**Found by** the accuracy gate. 0.4.0 brought it.

**How it showed.** In `captures RouteChange`, 1,938 connections had no single whole record, for 1,200 before. In three runs of `nat-port-reuse`, a tap that the route moved to was said to start 5.5 s late.

**Cause.** The new tap shows the rest of a connection without its opening. `census.rs` joined that rest to the next connection on the same ports. Both then seemed to lack acknowledged bytes, just before the tap's start.

**A fix that was undone.** In 017ebbc a SYN ended such a rest. The rest joined the opening from which its numbers go on, or else was left out. All cells of that case were
again those of 0.3.0. But an independent tester of the fix showed that real late starts then passed where ports are reused: in 13 of 1,840 random sets, against 264
that got better. Whole records that are wrong are worse than needless marks. It also marked some sound sets that had been whole.

**Wrong guess.** The capture seemed to lack packets at the move, which would have made the mark right.

**A second attempt.** That tester suggested that `coverage.rs` should know a direction that a tap joins by its first packet. It had asked whether the direction ever shows a SYN, which a later connection on the same ports does.
With that and 017ebbc together, both tests of moved routes pass. But in 3,992 random sets, 4 real cuts that 0.5.0 marks still passed, and 35 sound sets were newly marked, against 855 that got better. So the census stays as it is.
Its evidence on reused ports is right by luck in both directions, and any change to it moves some sets to the wrong side.

**What was kept.** The suggestion alone mends a worse fault: a late start among long connections on reused ports left whole, wrong records. In 3,278 random sets it gets 301 better, lets no cut pass that 0.5.0 marks, and marks 9 sound ones needlessly.
In all nine a route moves 3 s after the start, among connections of 12 s.

**Lone resets cannot be told.** They count as connections that the new tap joined, and can outvote those that moved. The gate's other four marked runs, of `asymmetric-clean`, have such lone closing packets.
Take a tap whose link carried such resets all along, and start its capture just as a route moves to it. Those are the same bytes, and they need a gap.

- Lone resets at the new tap count as connections that it joined, and can outvote those that moved. The gate's other four marked runs, of `asymmetric-clean`, have such lone closing packets.
- If the new tap shows only ACKs, and every port is opened anew, its traffic passes for a scan that it joined.

**Tests.** In `crates/analyze`: `ends::routes_that_move_to_new_taps_…` is expected to fail. It and `ends::a_late_start_shows_though_every_port_…` check that real late starts are still marked.
`ends::a_late_start_shows_among_long_connections_…` was seen to fail first.
Further expected failures: `ends::lone_resets_at_a_tap_…` and `ends::acks_that_move_to_a_new_tap_…`.
