# Seed 1710092: the simulator called a rightly idle record wrong

**Found by** the fixer of the count of late records, in a run of new seeds.

**How it showed.** `SilentlyWrong`, for a lone SYN whose `ending` was `idle` where the reference had `end_of_feed`.

**Cause.** The input did last beyond the SYN's timeout, by 0.18 s, and a shard had closed it so. Then the tap that had finished last was retired,
which moved the end of all feeds back. The reference took that later state, and allowed for it only if the retired tap still ended last.

**Fix.** A shard's records may also all equal those of a tracker that ran to the end that was withdrawn. The product is unchanged. A first version
used the check's allowance for an end in the past. A tester of the fixes found that too wide: it also loosened the comparison of reports.

Seed 730113 failed as `NeedlesslyPartial` on 0.3.0, and passes since the same day's fixes to the reckoning of lag. Which of them cured it was not
traced.

**Cost.** None.

**Tests.** `seeds_that_found_bugs_pass`, which has both seeds.
