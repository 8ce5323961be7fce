# A tap that was fed again after Ctrl-C stopped all commits for good

**Found by** an independent tester of the clients and connectors. 0209a84 has it too.

**How it showed.** A recording's agent was stopped after it had read its input, but before the cluster had all of it. A pipe or another file for that
tap then hung, as did every other agent, while `status` said `finished`.

**Cause.** The first feed had announced its end. A new feed had to wait until the shards had passed that end, which took packets that nobody would
send.

**Fix.** If the earlier feed's agent is not connected, the new one takes over as if no end had been announced. While it is connected, the new one
still waits its turn.

**Cost.** As in any takeover, what the cluster had of the earlier feed is refused to the new one, whose agent then exits with an error.
The fix also let a waiting agent [take over from a paused one](paused-recording-taken-over.md).

**Tests.** `a_recording_takes_over_from_one_that_was_killed_after_it_had_read_to_its_end` hung before the fix.
`a_recording_waits_for_the_rest_of_its_predecessor_only_while_that_has_an_agent`.
