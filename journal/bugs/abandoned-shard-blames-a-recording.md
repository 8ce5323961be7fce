# After `abandon`, records named healthy recorded taps as missing

**Found by** simulator seeds 1001785, 1002510 and 1003563, as `NeedlesslyPartial`.

**Cause.** A recording's agent declared a gap where a shard went on, if that shard's ack refused all earlier time and the agent held a slice from it.
That was meant for [a recording that begins before its tap is declared](refused-start-of-a-recording.md). But an abandoned shard has lost its ack states, and refuses all earlier
time too. Each agent that had yet to get the last ack then declared a gap. No count was wrong.

**Fix.** The welcome says from when the tap is declared, and the agent declares the gap there if it has an earlier slice. Acks play no part.
So a shard that has yet to reach that time gets the gap too. Before, the agent could have sent past it by the time of the ack.

Turned down: sparing slices that were sent to an earlier owner. A restarted agent does not know which those are.

**Cost.** One number in the welcome.

**Tests.** `a_shard_that_is_abandoned_names_no_recorded_tap_as_missing` runs the three seeds. `a_recording_has_no_gap_where_an_abandoned_shard_goes_on` has the restarted agent too.
