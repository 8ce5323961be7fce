# Cards lost frames that no counter of ours showed

**Found by** a tester, a model that wrote none of the code, by reading the drivers. No real card was tried, before or after.

**How it showed.** It would be records that lack packets and are not partial. On ixgbe, a full receive ring was enough. And ice's bad checksums would have been gaps.

**Cause.** We took `rtnl_link_stats64` for all of a card's losses, and for nothing else.

**Fix.** Once a second, the agent reads these by name through `ETHTOOL_GSTATS`, on the captured card, the cards below it and a bond's members. A failed reading is a gap.
The source is that of Debian's 6.12.124. For ixgbe, i40e, ice and mlx5, 6.1.197 was read too.

| Driver | Read in | The interface's counters lack |
|---|---|---|
| ixgbe | `ixgbe_update_stats`, `ixgbe_set_rx_drop_en` | `rx_no_dma_resources`, a full ring; frames that are too long or short |
| i40e | `i40e_update_vsi_stats` | `port.rx_discards`; frames that are too long, too short or cut |
| mlx5 | `mlx5e_get_stats`, `en_rx.c` | `rx_discards_phy`; failed completions and allocations; frames that the driver finds too long; runts and jabbers |
| bnxt | `bnxt_get_stats64`, `bnxt_rx_pkt` | The port's discards, and buffer errors. The source gives only the names of the former |
| ice | `ice_update_vsi_stats` | Nothing. The tester found that releases before February 2026 add bad checksums to `rx_errors`, so its other parts are read in its place |
| igb, igc, mlx4 | `igb_update_stats`, `igc_update_stats`, `en_port.c` | Nothing that we found |
| ena | `ena_get_stats64` | Its `*_allowance_exceeded`. They are not read, since the source does not say which of those frames are lost |

mlx5 also warns, in `en_fs.c`, that in promiscuous mode it drops 802.1ad frames while it strips 802.1Q tags. We found no counter for that, so the agent turns the stripping off, which restarts no queue.
Without `CAP_NET_ADMIN` it can only log an error. Calling all time a gap would have spoilt every mirror that has no such frames.

**Test.** A veth stands for the card, in `a_loss_that_only_the_driver_counts_is_a_gap`, `errors_are_losses_unless_the_driver_counts_delivered_frames_among_them` and `a_card_that_would_drop_service_tags_is_told_to_keep_all_tags`.

**Cost.** A reading asks the card's firmware, under the kernel's lock on interfaces. That was not timed. A frame that two counters have counts twice among the drops, as mlx5's discards do on 6.1.197.
