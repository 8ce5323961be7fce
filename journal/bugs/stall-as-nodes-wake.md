# A tap that stalled briefly as nodes came back lost its backlog

**Found by** an outside check, by a model that wrote none of the code.

**How it showed.** Two of three nodes were paused or cut off for 28 s, and a tap stalled for 6 to 8 s as they returned. It got a gap of 34 s.

**Cause.** A node counted its own absence as the tap's lag, and allowed only 3 s to reconnect.

**Fix.** An absence of over 8 s does not count against a tap that has not been heard since. A shorter one, such as an election, still does, since deadlines rely on the give-up's time.
A tester, also a model, then showed that one node's earlier pause delayed a give-up once its vote was needed. Records took 38 s, and `status` counted none as late, which was not traced.
Such a node now backs one that has watched throughout: `a_node_that_was_away_backs_one_that_has_watched_the_tap_throughout`.

**Cost.** A tap that died during such an absence is given up `max-lag` after it, not 3 s.

**Tests.** `a_tap_that_stalls_for_8_s_as_most_nodes_come_back_loses_nothing`. An older test required the give-up after 3 s. `taps_have_max_lag_to_come_back_after_a_long_partition` replaces it, with a window as narrow.
