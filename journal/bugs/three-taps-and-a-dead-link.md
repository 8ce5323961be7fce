# With three taps in series, a dead link's loss reaches sound links

**Found by** a tester, a model, with real Linux TCP through taps A, B and C, rerouted through D. The third row was found by the model that wrote the tests.

| Set-up | How it showed |
|---|---|
| One TTL at all taps, and B's clock 20 ms ahead | A>B was dead for 40 s, and the sound C>B was called dead. In another outage all 114 losses were on a row A>C |
| Routers between the taps, and one clock 0.3 s off | A sound link lost 15 of 546 segments, and the link that took over 24 of 789. At 20 ms it was one |
| Equal clocks, and neither IP IDs nor timestamps | A scripted connection has one loss on A>B when B>C dies |

No record was partial.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Round trips order taps with one TTL, but were not asked when a route changed or a piece resumed. The clocks then decided | Each vantage keeps its place, also while dormant |
| Where nothing orders such taps, the clocks still chose a link | That loss is in the record's total and on no link, and no link is called dead |
| The retransmission with which a new tap joined counted as lost before the tap that it replaced | What that tap has just missed is left out |
| The rest of a dead link's flight was counted only at its upstream tap, which the route may have left | The tap that repeats the most of it decides |

The tester's script was run again on one of its recordings and a new one, before the last two small changes. With one TTL and B 20 ms ahead, A>C fell from 195 and 171 losses to none,
and no sound link was dead. With equal clocks, B>C rose from 316 to 364 of 403, and from 605 to 653 of 689. With C 0.3 s behind, A>B fell from 583 to 552 of 668, and from 361 to 333 of 404.

**Left.** Both need a sender that resends its whole flight within the offset. They were traced, and no fix was tried.

- With A 0.3 s ahead, A>D still gets 25 losses. `review_join` forgets the join once A has shown the first repeat, although it has yet to show the others.
- With C 0.3 s behind, A>C still gets 31. C's sightings retire B before A and D have shown any, so A and C are neighbours for one packet.

Seen one way only, the first recording still gives C>B 16 losses for 12, and B>A 116 for 137. That was not traced.

**Tests.** `only_the_dead_link_of_three_taps_…` in `crates/tcp`, of which three failed before. The two `nor_does_that_flight_…` are expected failures.
So is `the_dead_link_of_three_taps_has_all_its_losses`, in which B>C has 6 of its 7.
