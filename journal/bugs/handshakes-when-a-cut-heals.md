# When a site cut healed, its taps took seconds to connect

**Found by** a model, in the [runs with 21 nodes](../21-nodes-on-one-machine.md).

**How it showed.** Almost nothing was committed in the first seconds after a cut. On crowded cores the site's taps were connected only after 3.6 s, so a cut of 20 s had 33,902 packets refused.

**Cause.** All through the cut, each of 720 links had two attempts under way, and each attempt sent a SYN every 0.1 s. When the cut healed, the nodes accepted nearly 10,000 connections in vain, and up to 2,781 handshakes began.
An attempt's 5 s covered its SYNs too, so some ran out in the middle of the handshake.

**Fix.** A link has one attempt, with a SYN every 0.25 s. Its handshake has its own 5 s, and a second attempt starts only once that has taken 1.5 s. The nodes then turned 157 connections away in a whole run.

**Cost.** A lone link is back up to 0.15 s later after a cut, and up to 1 s later if the cut caught its handshake.

**Test.** `a_cut_that_heals_brings_one_handshake_and_a_second_only_once_that_is_overdue`.
