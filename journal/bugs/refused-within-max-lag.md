# Packets were refused within `max-lag`

**Found by** an independent review of the promises against those of 0209a84.

**How it showed.** With a `max-lag` of 60 s, a tap stalled for 45 s and a node was killed at the same moment. The tap's last batch was refused in the shards
that had moved, and their records were partial. A site cut did the same in one fault.

**Cause.** It was a rule, [made for the deadline](../early-exports.md#from-26-s-to-25-s): a node that had taken shards over went on without a silent tap after 24 s,
whatever `max-lag` said.

**Fix.** The rule is deleted, with the simulator's allowance for its gap. Only the cluster state gives a tap up.

## Why the deadline cannot be kept as well
**No protocol can do both.** Let a tap seal a batch at time t, so that its packets' deadline runs. No message arrives at once, so let the tap's site be cut off
before any that it sent after t has left the site. Compare two runs that differ in one thing: in the first, that batch has a lone SYN that no other tap sees.

1. Everything outside the site receives the same messages in both runs until the cut ends, and so writes the same files.
2. In the second run those files must not have that SYN's record. So they lack it in the first too.
3. The site's own nodes cannot write it. They may not reach the sink, and cannot tell this cut from one in which the others already have the batch, and export it too.
4. So the record comes after the cut, or its packet is refused. If the cut outlasts the deadline and not `max-lag`, one of the two promises is broken.

Nothing in this depends on where slices are sent or how often nodes commit. More copies or quicker commits only shorten the moment in which the cut does harm.
A tap that stalls is a site of one host: the same holds if it stalls after sealing, and the nodes that it had reached by then fail.

The old rule chose to refuse, and so never got such a record out on time. It only freed the others in that batch, which the remaining taps had seen.

The default `max-lag` ends the wait before the default deadline. An operator who sets it above `idle-timeout` plus 6 s has asked for the packets, and gets them.

| Not built | Why |
|---|---|
| Send each slice to two sites | It doubles the feed's traffic, and still leaves the time that the copy is on its way. |
| Begin the deadline when the new owner has the batch | It changes the count, and no record's arrival. |
| Analyse that batch without the silent taps, export what is due, and undo it | It needs a second copy of the shard's tables, and still misses what only those taps saw. |

**Cost.** If a site is cut off between a batch and its commit, and is waited for longer than that, the records that end in that batch in its shards are late.
They come when the wait ends, and `status` counts them, [with those that end early in the cut](late-count-after-a-stall.md). 0209a84 was late there too, with all records of the last 20 s.

The first example pays it too, as an independent tester of the fixes found. The killed node had not committed the tap's last batch, and the new owner needs it from the stalled tap.
With a `max-lag` of 60 s and a stall of 45 s, 84 and 96 records came after 47 s in two runs. None was refused or wrong. Without the kill none was late.

**Tests,** in `tools/sim/src/waiting.rs`: `a_node_that_fails_as_a_tap_falls_silent_costs_no_packet_within_a_long_max_lag`, `a_long_site_cut_costs_no_packet_within_a_long_max_lag`
and `a_long_site_cut_keeps_the_deadline_with_the_default_max_lag`. The cost is shown by three that are expected to fail: `a_long_site_cut_keeps_the_deadline_with_a_long_max_lag`,
`a_site_cut_keeps_the_deadline_of_a_short_idle_timeout` and `a_node_that_fails_as_a_tap_falls_silent_keeps_the_deadline_with_a_long_max_lag`. The simulator
reports a seed that meets it as `LateForASite`, and `a_seed_with_a_long_site_cut_keeps_its_deadlines` is one.
