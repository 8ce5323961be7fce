# One clock step dropped all that an agent had captured in an outage

**Found by.** A tester, a model that wrote none of the code, in 0.9.0.

**How it showed.** An agent started while the nodes were down. After 32 s its clock was 1 s ahead for 2 s. All 719 earlier connections went to a spool.

**Cause.** Until it has heard a node, an agent goes by its host's clock, and it started over at any step.

**Fix.** In part. A step is ignored for a quarter of the time that has been captured, as a step is once the cluster's clock is known. If the clock returns, or a node shows that the earlier time was right, only the step's own time is lost.
A wrong step that lasts longer still gives up everything. The whole cure keeps both sides until a node decides, which needs batches that do not tile time, in memory and on the disk. It has not been tried.

**Test.** `a_clock_that_steps_away_and_back_in_an_outage_costs_only_that_time`, and `a_clock_that_stays_wrong_in_an_outage_costs_only_that_time` for what is open.

**Cost.** If the step was right, a quarter more goes to the spool than in 0.9.0.
