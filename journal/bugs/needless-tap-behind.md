# A leader's death late in a stall marked later records `tap_behind`

**Who found it.** The [check of the promises](../promise-check.md), once: 243 records that began after a stall of 40 s, with a `max-lag` of 1 m. Its fixer traced it.

**How it shows.** Kill the leader 3.5 s before the stalled tap goes on, at 400,000 packets/s on three cores, so that catching up takes some seconds. Release 0.3.0 then marked 623 such records.

**Cause.** A node doubts what it hears for 3 s after it lacked a leader, and after a restart until it has heard every tap. It then works deadlines back from capture time, as if the tap had been punctual.
So the whole stall counted as used up, and shards that were still catching up exported what seemed due. With a quick catch-up no review falls into that time, which made it rare.

**Fix.** Taps now [say when they sealed each batch](late-count-after-a-stall.md), and a deadline is worked back no further than that. The same run passes the check. What a node has witnessed is judged as before.

**A first form failed.** It also believed an agent's first batch, which reaches back to time zero. Old times then looked no older than the agent, which misled the search for what is due:
with an `idle-timeout` of 40 s, seed 4,000,020 had late records.

**Cost.** During a wait, such a node looks at every tap's batches for each step of that search. That was not measured.

**Test.** `a_stall_uses_up_none_of_the_time_before_an_early_export_at_a_node_that_restarted_in_it`.
