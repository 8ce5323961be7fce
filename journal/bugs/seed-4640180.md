# Seed 4640180: the simulator held records to a timeout that was ordered after them

**Found by** a run of 6,000 new seeds.

**How it showed.** Five failed as `UncountedLateness`: the cluster had counted 286 late records where the check wanted 374.

**Cause.** In a site cut, records were exported early under an idle timeout of 18 s. An order then set 5 s, from a capture time that lay before some
of them, since the shards were waiting. The check of 0.3.0 allowed for that in cuts. It lost the allowance when it was made stricter for them.

**Fix.** The allowance is back, for cuts only. The product is unchanged, and all five pass.

A review found that allowance too wide: it moved the deadline's start for every earlier record, whatever the order did to its timeout. Now it moves no start, so the worst delay has no allowance.
A record is only let off as late if it also kept the timeout that it had before the order. That is stricter than 0.3.0's check.

**Cost.** None.

**Tests.** `seeds_that_found_bugs_pass`.
