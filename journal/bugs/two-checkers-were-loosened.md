# Two checkers had become looser

**Found by** a tester, a model that wrote none of the code, by reading.

**How it showed.** The check of summaries passed any excess in a minute's judged counts that are left out. The simulator excused every batch that an agent wrote after a later one had registered.

**Cause.** Each was widened beyond the case that justified it.

**Fix.** The judged counts, used or left out, are bounded over the whole run, where taking back cancels. A batch is excused only if a shard had passed its time when it was written.

**Test.** The simulator's seeds run with both. No planted bug shows either.

**Cost.** None. What is left out of the judged counts is still not bounded minute by minute.
