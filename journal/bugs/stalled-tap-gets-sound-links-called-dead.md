# A stalled tap gets sound links called dead

**Found by** a tester, a model that wrote none of the code.

**How it showed.** The link before a tap died while that tap's agent was paused. The link behind it was called dead, and so was a link across the tap, which does not exist and stayed dead for good.

**Cause.** Stalls were booked whatever the gaps, also from late packets, which are only counted and so hide the retries that the tap missed. Only a gap ended the spell of a link across a tap.

**Fix.** A stop counts only once both taps have watched a retry on time. Readers drop a link across a tap if it shows only while that tap is behind.

**Test.** `a_link_that_dies_while_a_tap_is_behind_gets_no_other_called_dead`.

**Cost.** A link that dies while one of its taps is behind is called dead only when that tap is back or given up, and senders still retry.
