# A tap that was a moment late was charged a whole outage

**Found by** a tester, a model that wrote none of the code.

**How it showed.** An agent stalled for 3.8 s as the node returned from 55 s. 3,047 connections gave 3,891 records, and 3,220 had `tap_behind`. A successor whose predecessor had ended in the outage did the same with no stall.

**Cause.** 3 s after their start, nodes held against a tap all the time by which the shards were overdue. One that had been behind before was given up then.

**Fix.** [A grace](../a-taps-grace-after-an-outage.md).

**Test.** `a_tap_that_stalls_as_the_nodes_return_marks_nothing`, `a_tap_that_was_behind_before_an_outage_…` and `an_agent_that_dies_while_it_sends_an_outage_…` in `tools/sim`.

**Cost.** If a tap is gone for good, an outage's records come up to `max-lag` later.
