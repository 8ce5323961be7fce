# After an outage, searches pass for whole while no tap is heard

**Found by** a tester, a model that wrote none of the code.

**How it showed.** The nodes came back 40 s after a power cut, and the agents 20 s later. For 17 s `records` had no note, and lacked up to 1,919 of 3,036 overdue records. `/health/data` gave 200.

**Cause.** A node that had heard no tap took its last commit for the present, so commits did not seem to trail. The state that it started from could also lack the live taps, which limited the trail to the time since its start.

**Fix.** Until a node has heard a live tap, the trail goes by the wall clock, less the taps' usual lag. Only a current state can show that no tap is live.

**Test.** `the_time_of_an_outage_is_in_doubt_while_no_tap_has_been_heard_since`.

**Cost.** A node without shards does not know the usual lag. If live taps replay old traffic, it reports a trail from its start until it hears one.
