# `reset-time` kept a correction from the future

**Found by** a tester, a model that wrote none of the code.

**How it showed.** 683 of 683 whole records were mistimed by 100 ms, while `status` called the clock corrected.

**Cause.** The order's slew lay an hour ahead. It took nothing off, and blocked any other order. The nodes' evidence lay in the future too.

**Fix.** `reset-time` drops the orders and the evidence. An agent gives up a slew that has not begun.

**Test.** `time_starts_over_only_…` in `crates/cluster`, and `a_recalled_correction_from_the_future_…` in `crates/protocol`.

**Cost.** None.
