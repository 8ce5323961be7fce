# A slow failover made a long wait's busy connections late

**Found by** an independent review of the promises against those of 0209a84.

**How it showed.** With a `max-lag` of 60 s, the leader died 26 s into a tap's stall, and the failover took the 3.9 s that the deadline allows it. Records were up to 1.2 s late.

**Cause.** A connection that was busy when a wait began came due at 26 s, a second after the others, so that the default `max-lag` would end the wait before it is cut in two.
That second was taken from the failover's time, also where `max-lag` is too long to gain from it.

**Fix.** They get that second only if `max-lag` is at most `idle-timeout` plus 6 s. Otherwise they come due with the rest.

**Cost.** With such a `max-lag`, busy connections are cut by a wait of 25 s, where it took 26 s.

| In the simulator, with the leader killed every 50 ms | Election | Runs | With a late record | Worst delay |
|---|--:|--:|--:|--:|
| `max-lag` 60 s | 3.65 s | 40 | 0 | 29.9 s |
| the default, and the stall that is given up on latest | 2.4 s, a split vote | 36 | 0 | 29.7 s |

**What was left.** With the default `max-lag`, an election of 3.65 s was still up to 0.7 s too long. That takes a tap that stalls in the second half of a batch, the leader's death within
a second of the give-up, and two split votes in a row: the budget adds `failure-timeout` to an election, but a new leader has counted the silence already.
What is not committed by 25.5 s can always be late then, so the only cure is to cut all busy connections just before most give-ups. We feared that its burst of records would make more late than it saved.

**That guess was wrong, so the extra second is gone.** With the default `max-lag`, 4,000 established connections, and the cut 1.5 s into a batch:

    recover site-cut --cut-ms 60000 --headroom 2 --sites 7 --shards 42 --pps 30000 --packets 1000 --cutting 0.2 --analysing 0.4 --upload-ms 500

| Seeds 0 to 2 | Late | Partial | Worst delay, s |
|---|---|---|---|
| With the extra second | 172, 154, 663 | 5,400, 6,696, 9,563 | 30.6, 31.4, 37.3 |
| Without | 29, 0, 361 | 6,933, 8,101, 11,000 | 32.6, 28.4, 34.6 |

[The patch](../experiments/spread-and-busy-second.patch) has both. Most give-ups of a stalled tap now cut every open connection in two. Those were partial anyway. The burst was not measured at full load.

**Tests.** `a_failover_may_take_all_its_time_just_as_busy_connections_come_due` and `a_split_vote_may_come_just_as_a_wait_ends` in `tools/sim/src/waiting.rs`.
`two_split_votes_may_come_…` fails with the extra second.
