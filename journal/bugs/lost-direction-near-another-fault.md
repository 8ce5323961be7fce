# A direction that was lost near another fault marked nothing

**Found by.** Testers, models that wrote none of the code, and a review by another.

**How it showed.** One side of an asymmetric tap's link was lost, and 792 to 1,052 records were whole and wrong: after all nodes had been down, 6 s after another tap's gap,
in an agent's first 3 s, and once another mirror was mended. A direction that moved away and came back to a failed mirror was never marked, and nodes could disagree.
A verdict that was a day old took 12 to 30 hours to change.

**Cause.** The verdict lived in each node's memory, a lack of evidence passed for a change of route, and "found" ended the inquiry. The share of all taps' connections
passed for evidence on one. A new agent dropped its expectation of a side at that side's first packet, before its own watch owed anything.

**Fix.** [One verdict](../one-verdict-on-a-lost-direction.md), in the cluster state, which only evidence changes. An inherited side owes its traffic from its first frame.
The stored names of parts no longer depend on the compiler's `Hash`.

**Test.** `lost_directions/tests.rs`, `a_new_agent_finds_a_side_that_is_lost_in_its_first_seconds`, and in `directions.rs`: `a_side_that_is_lost_soon_after_another_taps_gap_is_a_gap`,
`mending_one_mirror_does_not_end_anothers_gap`, the two on coming back to a failed mirror, and the one on a tap in series.

**Cost.** A field in the cluster state, and a command from each node every 4 s while a tap lacks a direction. A side that 0.9.0 had found elsewhere may need `forget-mirrors`.
