# Which admitted limits are bugs

The manual and this journal admitted some limits that were not listed as bugs. A model judged those below, by this rule. A bug is a broken promise, lost data, a crash, a hang or a serious
security hole. So is a definite wrong value in an unmarked record or report, if the taps showed the right one, or that it cannot be known. Where the headers allow two readings, choosing one is a matter of accuracy.

## Bugs
None of them is fixed, and no fix was tried here. Each has an expected failure.

| Limit | Why it is a bug | Test |
|---|---|---|
| Files' clocks are not corrected for drift | With the directions at two taps whose clocks part by 50 ppm, a connection of five minutes with a steady RTT of 20 ms had a least RTT of 5.0 ms and a mean of 12.5 ms, in a whole record. The taps show it: one half of the round trip falls as the other rises. `rtt_mixes_clocks` warns only of the halves | `a_clock_that_drifts_leaves_a_long_connections_round_trip_right_or_null` |
| Reports keep a connection's early path | Reports are to add up to the records. A connection whose replies move to another tap after 25 s has a whole `asymmetric` record, and is not counted as asymmetric. A late handshake already replaces its count, so this could too | `a_connection_whose_route_changes_is_counted_with_the_path_of_its_record` |
| An agent that is paused in a silence has packets refused before `max-lag` | A stall of up to `max-lag` is to lose no packet, and the agent itself held its watermark before the pause. The packets are spooled and a gap. This overrules [the earlier verdict](bugs/quiet-pipe-has-less-than-max-lag.md), whose attempt cut other taps' connections | `an_agent_that_is_paused_while_it_judges_a_silence_is_waited_for_until_max_lag` |
| A file with no plain TCP has forged tunnels believed | No forged tunnel is to make a record, and here one does. Such a file looks just like a mirror's, so the only cure is to demand `--tunnel-ends` for both | `a_stranger_forges_no_record_in_a_capture_without_plain_tcp` |
| A lone node may admit an expired key | An expired certificate is to open no link, but its holder need only claim an earlier time. A lone node cannot tell that from its own clock running ahead, which is to lock nobody out. So one of the two promises must give way. A revoked key is refused regardless | `a_peer_cannot_talk_its_expiry_away_at_a_lone_node` |
| Separate `tap --read` agents correct no clocks | Only for an offset of over `idle-timeout`, which gives one connection two whole records. That is the known bug of live taps, in the same code. A smaller offset that `analyze` would correct marks the connections that show it | `a_tap_in_series_whose_clock_errs_by_over_the_timeout_gives_no_second_whole_record`, which existed |

The third, fourth and fifth each have a passing test beside them that demands today's behaviour. A fix must replace it.

## No bugs
These were judged by reading.

| Limit | Why it is none |
|---|---|
| Packets in an unnamed tunnel go unmarked if they leave no gap | They may be real or forged, and nothing outside the tunnel says which. No feed was missing, and the operator is told of the tunnel |
| A one-way clock error of up to 3.5 s passes for delay | If questions go one way only, a slow path gives the same headers |
| The shard key and the authority cannot be replaced after a leak | No promise says that they can, and nothing is open until a secret has leaked. A new cluster has new ones. Replacing them in place would be a feature |
| A retired party's key stays valid | Retiring is not promised to revoke. A retired tap's agent is turned away, a retired node can [fetch, store and command nothing](bugs/s3-retired-key.md), and `admin revoke` ends the key |
| A recording that follows a finished one has packets refused | Traffic older than the cluster's time is promised to be refused. It is never acknowledged, the agent fails, and it is [spooled and a gap](bugs/refused-start-of-a-recording.md) |
| A queued recording waits for ever behind a silent one | Recordings are promised to be waited for without limit, and [the silent one may return](bugs/paused-recording-taken-over.md). The agent logs why it waits, and a restart ends the wait |
