# A needless retransmission at a change of route was loss on a sound link

**Found by** `loss_a_dead_link_and_delay_show_within_30_s_while_other_taps_fail`, which failed once on a busy machine.

**How it showed.** With its links stalled for up to 0.33 s around the drain, and four drained links in place of one, 6 of 20 runs put one or two lost segments on a sound link.
In five it was the new link, which 0.8.0 got right on the same packets. In two it was the old one, as with 0.8.0. Without stalls, none of 14 runs failed.

**Cause.** Both times the links' losses were settled while a retransmission was on its way.

- The old tap was retired at the first packet after a stall, just behind a tail loss probe that the new tap had yet to show.
- The old tap showed a queued packet after the first had taken the new route. So it seemed to have missed nothing, and the rerouted retransmission seemed lost.

**Fix.** No tap is retired while another awaits a retransmission that is not overdue. A tap that trails as another joins may have missed all its pending copies.
The packets of all 20 runs then gave no loss on a sound link, and the six that had failed kept their other links' figures.

**Tests.** `a_needless_retransmission_that_is_on_the_new_link_as_the_old_one_is_retired_is_no_loss` and
`a_needless_retransmission_that_takes_a_new_route_while_its_original_queues_on_the_old_is_no_loss`.
