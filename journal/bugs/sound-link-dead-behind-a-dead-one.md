# Among three taps, a sound link was called dead, and a dead one was not

**Found by** a model that worked on the fixes, with [real TCP through dying links](../real-tcp-through-dying-links.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A>B was dead for 5 s and was repaired. The sound B>C was dead for the same time | B and C were both cut off. For the moment between B's first packet and C's, the stall seemed to be on B>C | When a tap that was cut off shows a packet, the retries count no more against those behind it | `the_link_behind_a_dead_one_is_not_dead_when_that_is_repaired` |
| A lossy link was dead if the link before it died just after it had lost a packet. Shown only in scripted captures | The retries counted against the tap that lacked the packet, although they never came near it | A link is cut only if its upstream tap has shown the retries | `a_link_that_lost_the_last_packet_is_not_dead_because_the_retries_stop_before_it` |
| With C's agent down, the dead A>B was not named | A last tap that was not cut off was taken to get the packets | It must have missed fewer of them | `a_dead_link_is_named_although_a_tap_further_on_had_gone_dark` |
| When C's agent returned, the spell of B>A ended 29 s too soon | A joining tap was taken for a new route | One that joins before the link's upstream tap changes nothing behind it | `a_link_stays_dead_when_a_tap_before_it_returns` |
| The link behind a dead one had 427 segments for 990 | It got none in the 10 s in which the direction stopped | It lacks only those that were stopped | `the_link_behind_a_dead_one_keeps_the_packets_that_came_before_the_stop` |
