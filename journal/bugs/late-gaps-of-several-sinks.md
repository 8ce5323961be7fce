# Late gaps marked another sink's rows, and went with their sink

**Found by** a tester, a model that wrote none of the code.

**How it showed.** In a table of two clusters with the same tap name, one's late gap took the other's `own_taps` from 81 to 600 of 600. After the manual's statement to forget a sink,
460 of its 600 marked records passed for whole.

**Cause.** Rows named no sink. A gap's key ended with a space and the sink's id, like the keys that the statement was meant for.

**Fix.** Rows have the column `sink`, and searches and views give them only that sink's gaps. Keys end with `@ID`, which the old statement does not match, and the new statement spares old keys too.

**Test.** `a_late_gap_marks_only_its_own_sinks_rows_also_once_that_sink_is_forgotten`.

**Cost.** A column that is constant in each block. Rows of 0.9.0 have 0 in it, and keep the marks of all sinks, which errs on the safe side.
