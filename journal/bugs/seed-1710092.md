# Seed 1710092: the simulator called a rightly idle record wrong

**Found by** the fixer of the count of late records, in a run of new seeds.

**How it showed.** `SilentlyWrong`, for a lone SYN whose `ending` was `idle` where the reference had `end_of_feed`.

**Cause.** The input did last beyond the SYN's timeout, by 0.18 s, and a shard had closed it so. Then the tap that had finished last was retired,
which moved the end of all feeds back. The reference took that later state, and allowed for it only if the retired tap still ended last.

**Fix.** The check's allowance for an end that an order put in the past covers this case too. It excuses only `idle` for `end_of_feed`. The product is
unchanged.

Seed 730113 failed as `NeedlesslyPartial` on 0.3.0, and passes since the same day's fixes to the reckoning of lag. Which of them cured it was not
traced.

**Cost.** None.

**Tests.** `seeds_that_found_bugs_pass`, which has both seeds.
