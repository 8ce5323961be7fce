# A live replay of old captures stopped all commits

**Found by** an independent tester of the operator's tools.

**How it showed.** `replay --live` of two old files beside one live tap held up every shard for as long as it ran. Records took up to 81 s, and the live tap dropped
206,453 packets. The replay had every packet refused, and exited with 0.

**Cause.** Lag was measured from the median of the live taps, and the old ones were the median. Only a recorded agent failed on refusals.

**Fix.** A tap that is behind the committed time, by more than a batch and 3 s, has no say in the present (`lateness/lag/mod.rs`). So it is measured against the others,
and given up on if it is `max-lag` behind them. If those fall silent, the present runs on until their records are out. A live replay fails if it had packets refused and none counted.
At first every live agent did, which failed the fault test's `tap-12s-late` and would have changed `tap`'s exit status for no gain.

**Result.** In the same run, commits were at most 2 s behind, nothing was late or dropped, and the replay exited with 1.

**If all running taps are behind,** as after a restart or when an old replay takes the last live tap over, the cluster used to wait with its open connections. It now goes on until those are exported,
which refuses up to `idle-timeout` more of the taps' time. After that it waits, and holds nothing up: going on by the clock would refuse their packets for good. It never goes beyond the nodes' clocks,
so if those were all set back, the way out is `reset-time`.
While old taps run beside live ones, records name them as missing.

**Tests.** `open_connections_are_not_kept_waiting_for_taps_that_are_all_far_behind_them`, which was seen to fail first, `taps_far_behind_the_committed_time_are_given_up_on_however_many_they_are`, `most_taps_may_trail_the_committed_time_by_less_than_max_lag_and_all_by_any_time` and
`a_live_replay_of_which_every_packet_is_refused_fails`.
