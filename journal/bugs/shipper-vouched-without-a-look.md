# A shipper vouched for time that it had not looked at

**Found by** a tester, a model that wrote none of the code.

**How it showed.** Three searches found nothing, exited with 0 and had no note: for 5 s after a shipper's restart with an hour's backlog (0 of 733 records), while one with an earlier `--from` worked
(0 of 794), and for good after `--from` had moved back to a day that had left the sink (0 of 1,200). A search for a mistyped tap passed for an empty answer.

**Cause.** A run restated the last one's progress as fresh, whatever that had covered. What had left the sink was noted only in a cursor's first run.

**Fix.** A run is behind until its first look, and drops progress that had a later start. It still resumes the rest, since a week's folders in a bucket take many minutes to list and every search would fail meanwhile.
But its statements say that they are unchecked, and searches have a note, until it has listed every folder and compared the table once. The cursor notes the start for which it has accounted,
and looks again at what has gone whenever that moves back. A search that finds nothing asks whether any row has its tap.

**Test.** `a_shipper_that_starts_again_vouches_for_nothing_that_it_has_not_looked_at`, `a_start_that_moves_back_to_what_has_left_the_sink_leaves_searches_a_note`,
`a_search_fails_for_a_tap_that_no_row_has_and_not_for_one_that_saw_nothing_in_its_range`, and the seeded `each_search_equals_the_sinks_or_says_what_it_lacks_and_no_column_holds_a_protected_address`.

**Cost.** Two more reads of the cursor for each statement. A mistyped tap costs a scan of two columns.
