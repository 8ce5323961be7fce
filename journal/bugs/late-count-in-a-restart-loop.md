# Records that were on time counted as late after quick restarts

Found by an independent tester of the core.

## How it showed
All nodes were killed and started again every 2.5 s for 25 s. `status` then had 1,382 late records and a worst delay of 39.6 s. By the sink none
was late, and the worst delay was 18.4 s.

## Cause
A file's delay is measured by the cluster's wall clock, and a new node distrusted its idea of that for 3 s. It uploaded files meanwhile, but did not
report them as published. So each process wrote them again, and the last one's time was counted.

## Fix
A new node reports at once when it has heard other clocks, those of at least half of the live taps among them, and all are within 0.3 s of the vote.
Otherwise it waits as before. The tester's runs, with one node and with three, now count none late.

## Covered later
Restarts that are too quick to hear the taps, or beside a wrong clock, and a node that dies between an upload and its report, all lead to a second upload.
That is now [dated by the first](late-for-a-second-upload.md). With a clock that is 0.4 s or a minute off, `nodes_that_restart_over_and_over_count_none_late_beside_a_wrong_clock` counts none.
But a restarted node's own wrong clock could still [date its first commit](two-seeds-that-fail.md).

## Tests
`lateness::tests::nodes_that_restart_over_and_over_count_their_files_from_their_first_upload` in the simulator, which counted 469 late records
without the fix, and `a_new_node_knows_the_time_once_half_of_the_live_taps_agree_with_it` in `node/clocks.rs`.
