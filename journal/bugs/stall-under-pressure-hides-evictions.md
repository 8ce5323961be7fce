# A stall under memory pressure counts connections twice, and no record tells

**Found by** a tester, a model that wrote none of the code.

**How it showed.** With 96 MiB, 40,000 SYNs a second and a stall of 22.5 s, 219 of 40,723 connections had two rows. In 58, neither named an eviction.

**Cause.** Connections that close while a tap owes time are kept for its packets. They were evicted before all else, and nothing noted it. An evicted dormant connection marked only what came after its idle timeout, and no late packet within it.

**Fix.** Their keys go into a filter that only late packets ask, and that lasts as long as the debt. They also share the dormant connections' quarter of the budget, so a flood's handshakes are evicted first.

**Test.** `a_connection_that_counts_twice_because_it_was_evicted_in_a_stall_says_so`.

**Cost.** The filter takes up to a sixteenth of the budget, and is in each delta while the debt lasts.
