# After `reset-time`, retention deleted every new record

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** Clocks ran nine hours ahead for longer than `keep-records`. After the manual's cure, reports called the new traffic expired, and the next sweep deleted all 2,154 new records.

**Cause.** The leader remembered the minutes that it had counted, also once they lay in the future, and looked only for newer ones. So it also never counted what was copied into a new sink,
which then did not expire. The mark in `expired/` could not go back.

**Fix** (`crates/sink/src/retention/`). Each sweep counts back from the present, which is the earlier of the cluster's time and the clock. A sweep is dropped if either goes back.
The leader lowers a mark that is ahead of the cluster's time, and notes the minutes in which files of one kind have outlived the other's, so that the audit does not call those missing.

Two limits that the manual admitted went with it:
- Each clock jump after the first took up to an hour from the period, because a gap's files counted as time. A minute now counts only with traffic or a leader's sample.
- A replay into expired minutes was acknowledged and deleted. Those minutes are now held for a period.

**Cost.** A new leader lists each kept minute that has summaries but no folder of records, once: 120,000 listings with 7 and 90 days (computed). Each sweep lists two folders a kept day, and
the leader lists `expired/` every 10 s.

**Tests.** `traffic_after_a_reset_of_the_time_is_kept_and_reported`, `files_that_are_copied_in_after_a_sweep_expire_in_their_time`, `no_number_of_jumps_of_the_clocks_deletes_young_files`,
`a_replay_into_expired_minutes_is_reported_and_kept_for_a_whole_period`.
