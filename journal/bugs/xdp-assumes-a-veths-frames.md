# XDP took each frame to be laid out as a veth's

**Found by** a tester, a model that wrote none of the code.

**How it showed.** With a double-tagged ARP request each second, 50 of 50 complete records had `tap_gap`. And by reading, on mlx5 with jumbo frames the gate passed every frame on to the host, and marked none as the host's.

**Cause.** Cards take an outer tag off before XDP. The kernel then seeks a handler for the inner tag, while we had bound one for the protocol behind it, so it counted each such frame as dropped.
And mlx5 gives XDP an empty first buffer (`mlx5e_skb_from_cqe_mpwrq_nonlinear` in 6.12), in which the gate found no address.

**Fix.** Behind XDP, both kinds of tag always have a handler. The gate fetches the address by a helper if the first buffer lacks it.
Of such frames the recorder still keeps 512 bytes, and tunnels to the host's own address still go on to the host.

**Test.** `broadcasts_whose_outer_tag_the_card_has_taken_off_are_no_gap` and `a_frame_with_an_empty_first_buffer_gets_the_verdict_for_its_address`.

**Cost.** Two sockets.
