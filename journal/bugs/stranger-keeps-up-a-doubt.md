# One client kept up an idle route's doubt

**Found by** `steered::a_wrong_clock_…`, in seeds 150, 189, 305, 611 and 811.

**How it showed.** A clock had been corrected 100 s before. One stranger's packets then made its tap's round trips null.

**Cause.** The node still had the early words of a route that had gone idle before the correction, and each new one raised them again.

**Fix.** A doubt goes on only while its clients keep up half of the pace that raised it.

**Test.** `one_client_does_not_keep_up_…` in `crates/clocks`.

**Cost.** None. It was never released.
