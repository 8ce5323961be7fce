# After `reset-time`, reports called live taps missing, and `/metrics` stayed in the future

**Found by** a tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A host ran for 95 s with its clock 8 minutes ahead. After the manual's cure, `report gaps` had every tap missing in minutes without a gap, and the console's metrics were those of a minute yet to come.

**Cause.** The jump had been written as a gap, into minutes that really came later. Nothing took that back.

**Fix** (`crates/sink/src/misdated.rs`). A leader that has seen the cluster's time come back from the future leaves `misdated.list` in each later minute, with the names of its summaries.
Readers leave out the gaps, samples and drops of those, and take no minute that has only such files for the latest. A note in the minute's own folder costs other minutes no request, and puts its digests out of date.

**Cost.** A listing and a write for each minute in the future, once.

**Left.** That the notes are due is kept in memory, so none are written if all nodes restart first, or for a reset by 0.7.0.

**Test.** `gaps_that_a_wrong_clock_dated_ahead_are_forgotten_and_later_ones_in_those_minutes_count`.
