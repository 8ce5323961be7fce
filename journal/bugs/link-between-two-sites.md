# One cut link cost two sites' packets, and a cool-down blamed sound taps

**Found by** an outside check, by a model that wrote none of the code.

**How it showed.** With the link between two of three sites cut for 40 s, both sites' taps were given up and 12% of the packets refused, though the third site heard all.
And a node that lost its taps just after another's restart kept its shards for 10 s, so about 100 records were exported early.

**Cause.** Three rules hold fencing back for fear of overloading the rest: owners stay if most are cut off, many fail one at a time, and none does in a cool-down. None asked how busy the nodes were.

**Fix.** If the nodes that have heard every tap for a minute would be at most half busy with all shards, by their reported workers and links, none of the three holds for a node that misses a tap.
A tester, also a model, then showed that a cut of 3.5 s evicted 53,218 connections on nodes of 80 MiB. So the tables must fit as well: `no_node_is_given_all_shards_unless_their_tables_fit`.

**Above half load** it stayed as before, for fear that the third site could not work off the takeover's backlog. It need not: a backlog of 4 s makes no record late. So the limit is now the heirs' whole time.
Each heir counts at its own pace, or by its rating if it has no shards. A node that missed a tap within the last minute was no heir either, so a cut soon after any other marked records. It now has to hear all at present.
A tester, also a model, met the same after a stall of 2 s, with 11% of the packets refused. An heir's disk is not asked about, since commits go round it: `nor_does_it_if_the_third_sites_disks_are_full`.

**Tests.** `a_cut_link_between_two_sites_costs_nothing_while_the_third_can_carry_the_load`, `a_node_that_loses_its_taps_just_after_anothers_restart_marks_nothing`,
`a_cut_link_between_two_sites_costs_no_packet_if_the_third_would_be_over_half_busy`, `an_heir_is_judged_by_its_own_pace_or_else_by_its_rating`, and the fault test's `cut-link`.
