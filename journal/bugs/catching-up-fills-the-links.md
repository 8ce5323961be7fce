# Catching up after a site cut filled the links, and made records late

**Found by** a model, [in the simulator](../turns.md), and again with 21 real nodes.

**How it showed.** On links with room for twice their usual traffic, records were up to 4.9 s late after a cut of 20 s, and 12.7 s after one of 60 s.

**Cause.** Nodes analysed their backlog faster than the links could carry its commits. The uploads of due records shared those links with hundreds of other streams.

**Attempt, which is not enough.** The analysis keeps near what has reached the sink, few taps of a site send at once, and taps that are up to date stay so. [The runs](../21-nodes-on-one-machine.md) say what is left.

**Tests.** `records_are_on_time_after_a_site_cut_of_20_s_on_links_that_are_half_full` was an expected failure.
`after_a_wait_a_few_taps_of_each_site_send_and_not_all_of_the_site_that_is_furthest_behind` checks the turns, since the simulator has no link out of a site.

**A second cause.** With that alone, 6 of 64 seeds were late on 21f6deb0, and 12 on a commit just before it. A node exports records up to 4 s sooner if it cannot close them in time, but judged that by its workers alone.
On full links the pace is that of the commits, and a commit of due records took over 5 s. Now the slower of the two counts, while copies are slow to arrive. Without that condition, any failover marked records without need. In 32 seeds, the mean of the worst delays fell from 29.2 s to 27.9 s, and a fifth more records were partial.

**Still open.** None of those 32 is late, but one was, by 0.1 s, in a build without that condition, and [real nodes are after a cut of 60 s](../21-nodes-on-one-machine.md#on-eight-cores). Which seeds are late changes with any change to the bytes of a commit, so the expected failure, `records_are_on_time_after_such_a_cut_on_fuller_links`, has links with room for 1.5 times their traffic.
The seeds of the earlier one, 7 and 15, now pass.
