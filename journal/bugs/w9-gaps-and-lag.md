# W9: gaps, lag and drops were misreported

## A gap of three hours read as its last hour

**Cause.** A gap takes a file for each minute, so one in which no tap saw a packet was cut to an hour, without a trace of the rest.

**Fix.** Its first minute and its last 61 get files, and the first of those says how many minutes were left out. A range that ends in
a minute without traffic reads on to the next traffic, for 62 summarised minutes at most. Writing every minute would overflow the outbox
after a long stop.

**Cost.** A number in each absence of format 3. `--by minute` has no rows for the minutes left out. What version 2 cut stays cut.

**Test.** `a_gap_of_hours_without_any_traffic_is_whole_in_every_range` in `crates/report/tests/report/missing.rs`.

## A stall of 59 s read as 9 s

**Cause.** The leader took a sample only if the committed time had moved, and a stalled tap holds it still.

**Fix.** It also writes one when a lag has grown. Samples of one time have no order, so these leave out the agents' totals, which can start again from zero.

**Test.** `a_growing_lag_is_written_…` in `crates/node/src/upkeep/samples.rs`.

## Lag read 0 when most taps trailed

**Cause.** It was measured against the median watermark, which is then a trailing tap's.

**Fix.** It is measured against the foremost watermark that a right clock can have.

**Cost.** Healthy taps show the spread between them from the front, and no longer from the middle.

**Test.** `lag_is_measured_against_the_foremost_right_clock_…` in `crates/cluster/src/lateness/lag/tests.rs`.

## After retention, a clean day got the removed days' gaps and drops

**Cause.** Samples hold running totals. With no earlier minute in the sink, they were taken to have begun at zero.

**Fix.** That is no longer assumed. A minute gets an opening sample, which repeats the totals from just before it, and a new cluster's first
leader writes zeros into the sink's first minute. Without an earlier sample or an opening, a total that does not start at zero is null.
Counting from the first sample was rejected: a fast replay has only one, at its end.

**Cost.** A seventh health file a minute. A range that includes the oldest minute of a released version's sink has null for a
total that was not zero in its first sample, and so has a range that begins between two samples of a fast replay.

**Tests.** `totals_from_before_the_oldest_minute_are_not_booked_on_it` in `crates/report/tests/report/taps.rs`, and
`a_minute_opens_with_the_totals_from_just_before_it` in `crates/node/src/upkeep/samples.rs`.
