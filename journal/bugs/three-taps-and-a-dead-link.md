# With three taps in series, a dead link's loss reaches sound links

**Found by** a tester, a model, with real Linux TCP through taps A, B and C, rerouted through D. The third row was found by the model that wrote the tests.

| Set-up | How it showed |
|---|---|
| One TTL at all taps, and B's clock 20 ms ahead | A>B was dead for 40 s, and the sound C>B was called dead. In another outage all 114 losses were on a row A>C |
| Routers between the taps, and one clock 0.3 s off | A sound link lost 15 of 546 segments, and the link that took over 24 of 789. At 20 ms it was one |
| Equal clocks, and neither IP IDs nor timestamps | A scripted connection has one loss on A>B when B>C dies |

No record was partial.

**Cause.** Not traced. Probably taps with one TTL are ordered by their clocks, and taps that join after a reroute are compared by their counts.

**Fix.** None has been tried.

**Tests.** The three expected failures `only_the_dead_link_of_three_taps_…` in `crates/tcp`, beside the sound case.
