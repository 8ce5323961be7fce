# Packets were refused within `max-lag`

**Found by** an independent review of the promises against those of 0209a84.

**How it showed.** With a `max-lag` of 60 s, a tap stalled for 45 s and a node was killed at the same moment. The tap's last batch was refused in the shards
that had moved, and their records were partial. A site cut did the same in one fault.

**Cause.** It was a rule, [made for the deadline](../early-exports.md#from-26-s-to-25-s): a node that had taken shards over went on without a silent tap after 24 s,
whatever `max-lag` said.

**Fix.** The rule is deleted, with the simulator's allowance for its gap. Only the cluster state gives a tap up.

## Why the deadline cannot be kept as well
Take a connection that only one site's taps see, in a shard that a node of that site owns. Its last packet is in a batch that the taps have sent, so every
watermark has passed it and its deadline runs. The site is cut off before that batch is committed. Its packets are then on the site's taps and its node, and nowhere else.
No other node knows that the connection exists, so none can export it, whole or partial, until the cut ends.

The cluster can then wait, and the record is late if the cut outlasts its deadline. Or it can refuse the packets, and then there is no record at all.
So the old rule never got such a record out on time. It only freed the others in that batch, which the remaining taps had seen.

The default `max-lag` ends the wait before the default deadline. An operator who sets it above `idle-timeout` plus 6 s has asked for the packets, and gets them.

| Not built | Why |
|---|---|
| Send each slice to two sites | It doubles the feed's traffic. |
| Begin the deadline when the new owner has the batch | It changes the count, and no record's arrival. |
| Analyse that batch without the silent taps, export what is due, and undo it | It needs a second copy of the shard's tables, and still misses what only those taps saw. |

**Cost.** If a site is cut off between a batch and its commit, and is waited for longer than that, the records that end in that batch in its shards are late.
They come when the wait ends, and `status` counts them, [with those that end early in the cut](late-count-after-a-stall.md). 0209a84 was late there too, with all records of the last 20 s.

The first example pays it too, as an independent tester of the fixes found. The killed node had not committed the tap's last batch, and the new owner needs it from the stalled tap.
With a `max-lag` of 60 s and a stall of 45 s, 84 and 96 records came after 47 s in two runs. None was refused or wrong. Without the kill none was late.

**Tests,** in `tools/sim/src/waiting.rs`: `a_node_that_fails_as_a_tap_falls_silent_costs_no_packet_within_a_long_max_lag`, `a_long_site_cut_costs_no_packet_within_a_long_max_lag`
and `a_long_site_cut_keeps_the_deadline_with_the_default_max_lag`. The cost is shown by three that are expected to fail: `a_long_site_cut_keeps_the_deadline_with_a_long_max_lag`,
`a_site_cut_keeps_the_deadline_of_a_short_idle_timeout` and `a_node_that_fails_as_a_tap_falls_silent_keeps_the_deadline_with_a_long_max_lag`. The simulator's `Late` let the second case through already, and now the first too, for 5 s after the wait.
