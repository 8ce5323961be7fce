# A record was glued to the line that an earlier run had cut short

**Found by** a tester, a model that wrote none of the code.

**How it showed.** `ship --to - >>FILE` filled its disk in the middle of a line. The next run's first record, from another file, continued that line and got its receipt.

**Cause.** A run assumed that it began at the start of a line.

**Fix.** If standard output is a file whose last byte is no newline, each batch begins with one. At first only a run did, and another tester lost a record beside a second share.

**Test.** `a_line_that_was_cut_short_takes_no_record_of_the_next_run_with_it`.
