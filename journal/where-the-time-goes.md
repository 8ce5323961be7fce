# Where the time goes at full load

**Question.** At 875 M packets a second on 21 nodes, how long does each phase of a batch take on each machine, and do the nodes compute, send or wait meanwhile?
One machine of 32 cores carries about a twentieth of that load, and has no round trips, links or slow neighbours. So this takes 21 nodes of 8 cores, and machines to generate 140 full taps.
