# W16: a tap that joined in front made the RTT ten times too high

**How it showed.** When an upstream tap began to see a running connection, its mean RTT of 83 ms rose tenfold and stayed there.

**Cause.** The first tap goes on timing the direction. An echoed timestamp measures a queue only after the sender's pause is taken off, and that pause
was the time since the direction's latest packet at any tap. Behind a tap that shows each packet first, that is the few milliseconds between the two.
So the application's idle time counted as a queue, and was added to every sample.

**Fix.** Each vantage keeps the time of its latest packet, and timing uses the pause at its own.

**Cost.** 16 bytes more for a direction with two vantages, and a lane of the stored state that was free. On the lab captures, the error of `rtt_max_us` falls by
up to 3%.

**Checked.** In generated traffic with clocks 100 ms apart, three taps in turn were started late, interrupted or stopped. Of about 2,460 timed connections at
several taps, four had a far wrong RTT before, and none has now. One record of 7,980 has lost its RTT.

**Test.** `a_tap_that_joins_in_front_leaves_the_round_trips_as_they_were`.
