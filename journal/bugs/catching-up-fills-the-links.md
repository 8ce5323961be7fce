# Catching up after a site cut filled the links, and made records late

**Found by** a model, [in the simulator](../turns.md), and again with 21 real nodes.

**How it showed.** On links with room for twice their usual traffic, records were up to 4.9 s late after a cut of 20 s, and 12.7 s after one of 60 s.

**Cause.** Nodes analysed their backlog faster than the links could carry its commits. The uploads of due records shared those links with hundreds of other streams.

**Attempt, which is not enough.** The analysis keeps near what has reached the sink, few taps of a site send at once, and taps that are up to date stay so. [The runs](../21-nodes-on-one-machine.md) say what is left.

**Tests.** `records_are_on_time_after_a_site_cut_of_20_s_on_links_that_are_half_full` was an expected failure.
`after_a_wait_a_few_taps_of_each_site_send_and_not_all_of_the_site_that_is_furthest_behind` checks the turns, since the simulator has no link out of a site.
The fix is partial: 2 of the first 24 seeds are still up to 0.5 s late, and are the expected failure `records_are_on_time_after_such_a_cut_with_any_seed`. On 919b77ca, one of the first five was late too.
