# `CrosstapSynFlood` fired because the share that succeeds was unknown

**Found by.** A tester, which is a model that wrote none of the code, in release 0.7.0.

**How it showed.** In a live cluster, a tenth of all attempts succeeded throughout. In one minute the traffic tripled and an agent was restarted. The alert fired.

**Cause.** The rule said `unless ratio >= 0.7 * usual`, which holds when the ratio is absent.

**Fix.** The share must be known to be low. A flood's own evictions make it unknown, so while a cluster evicts, the share among the attempts that were kept stands in.

**Test.** The last test of `traffic-alerts-test.yml`.

**Cost.** That second case needs the nodes' metrics in the same Prometheus. Nothing ties a console's job to its cluster's, so any cluster's evictions count.
