# A leader that alone lost its sink hid drops and stopped the traffic metrics

**Found by** a tester, a model that wrote none of the code.

**How it showed.** The sink was unmounted on the leader's host only. No record was late, but `report taps` gave 0 for 36,572 refused packets and a gap of 32 s, and `/metrics` had no traffic.

**Cause.** Only the leader writes samples and drops, and nothing made it hand over. A report without `--to` took the minutes after the last sample for flawless.

**Fix.** A leader that cannot publish for 70 s hands over to a voter that can. Gaps and drops are null if the sink's traffic outlasts its samples.

**Limit.** An only voter cannot hand over. Its figures stay null, and the alert for stale figures fires.

**Tests.** `a_leader_that_alone_cannot_publish_for_long_steps_down`, `a_range_whose_traffic_outlasts_the_samples_has_unknown_gaps_and_drops`.
