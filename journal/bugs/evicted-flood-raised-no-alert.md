# `CrosstapSynFlood` did not fire for a flood that was all evicted

**Found by** a tester, a model that wrote none of the code.

**How it showed.** 200,000 SYNs a second at nodes of 96 MiB evicted over 12 M records, and the alert never fired.

**Cause.** Evicted attempts are left out as partial, so there was no series of failed ones.

**Fix.** The metrics have the connections and packets that are left out. During evictions those count as failed if they average under 8 packets. The real run was not repeated.

**Test.** The last test of `traffic-alerts-test.yml`.
