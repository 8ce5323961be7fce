# An outage in the network moved a true clock

**Found by** a tester, a model that wrote none of the code.

**How it showed.** The way to the clients failed for 20 s behind a tap. A clock was then corrected by 37 to 116 ms, and mostly stayed so.

**Cause.** The sampler knew nothing of earlier steps. A repeated request passed for the first, and the repeated answer just before it for its effect.

**Fix.** The tracker tells the sampler how far each side had sent, and what lies before that is left out. See [the decision](../current-evidence-of-clocks.md).

**Test.** `steered::no_true_clock_…` in `crates/conntrack`.

**Cost.** One record is built for each sampled key.
