# A tap that had finished a recording was never waited for or missed again

**Found by** an independent tester of the clients and connectors.

**How it showed.** Two agents fed their second files 1 s apart. All packets of the later one were refused, and 9,000 of 12,000 records were whole and
`one_way`. After a trial replay, a live tap that never started stayed `finished`, and marked nothing.

**Cause.** A new feed reopened only its own tap. The shards then ran ahead without the others, whose absence was no gap.

**Fix.** A feed that reopens a tap when all are over reopens all that had finished. They are waited for up to `max-lag`, and are then missing. These
are new entries of the log, since earlier entries must mean what they did.

The first fix waited without limit, as a new cluster does. Simulator seed 1007000 and a tester of the fix showed that a further recording of one tap
then hung. That tester also found that a truncated or wholly refused file still began a run without the others. Marking the others without waiting
would refuse their packets.

**Cost.** A further recording for only some taps waits for `max-lag` and is partial, unless `replay` has `admin.pem`. Once a new run has begun, an
earlier file that is fed again is turned away.
A tap that was skipped stays missing, also for such a `replay`, until it is fed or retired.

**Tests.** `a_feed_that_begins_a_new_run_has_the_other_finished_taps_waited_for` fails if `Join` acts as `Admit` did.
`a_second_recording_of_one_tap_that_outlasts_all_others_ends` is that seed. Also `a_run_expects_the_others_after_…` and
`a_further_recording_of_one_tap_alone_is_partial_and_does_not_hang`.
