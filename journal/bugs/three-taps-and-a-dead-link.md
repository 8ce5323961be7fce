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

## The flight belongs to the link

Those fixes left 25 and 31 losses on sound links with clocks 0.3 s apart. A random test of outages among three taps then blamed a sound link in 112 of 10,000, and misplaced or missed 24% of the loss.
The cause was always the same. Loss is a difference between two taps' counts, and while a direction recovers its taps join, leave and change places, each at its own clock's time.

So once a link has stopped a direction, it now holds all that was in flight (`vantages/flight.rs`). Retransmissions of those bytes count on that link and on no other, whichever taps show them.
A simpler form failed the tests of queues and proxies. It held the flight between only two taps as well, and did not take off what the taps behind the link repeat.

| Build | Sound link blamed, of 10,000 | Loss misplaced or missed |
|---|--:|--:|
| Before | 112 | 13,367 of 56,109 |
| With the held flight | 18 | 5,616 |

The test then gained routes that replace both taps, and showed [a wrong count of retransmissions](flight-resent-past-new-taps.md). With that mended, 14 blame a sound link and 3,317 losses are off.
In the few that were traced, the route changed after fewer than three retries, which do not tell a dead link from a dark mirror.

## What is left

Of the 14, eight are on one switch, with a clock 0.3 s off and a route that drops the middle tap. The others were not traced.

Two recordings of real TCP were analysed in seven scenarios each, with twelve settings of clocks and TTLs. With equal clocks no sound link had loss, and no row was false. Over all 168:

| Build | Sound links with loss | Sound links dead | Rows of taps that are no neighbours | Losses off |
|---|--:|--:|--:|--:|
| 024b28e3 | 53 | 40 | 87 | 3,752 |
| 469a4efc | 30 | 0 | 81 | 456 |

The worst needs no outage. With A>B losing 4% and C's clock 20 ms behind, the sound B>C got 22 of 53 losses, and 22 of 49. Those that were read are last segments, resent after a timeout.
The guess was that B keeps a credit for a retransmission that C has shown first. Taking it back when B shows that very packet changed nothing.
A SYN that was lost before a reroute can also count on the new link. No test shows these two, or the false rows.

Seen one way only, the first recording still gives C>B 16 losses for 12, and B>A 116 for 137. That was not traced.

**Tests.** `only_the_dead_link_of_three_taps_…` in `crates/tcp`, of which three failed before. So did both `nor_does_that_flight_…`, `the_dead_link_of_three_taps_has_all_its_losses`
and `no_sound_link_of_three_is_blamed`. `nor_is_one_in_the_rarest_outages` is the expected failure.
