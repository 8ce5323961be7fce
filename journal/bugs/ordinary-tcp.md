# Miscounts of ordinary TCP

**Found by** an outside check by a model that wrote none of the code, with small captures whose answers are model-labelled. The tests are `layouts` in `crates/tcp`, unless another place is named.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A later piece had an RTT of 276 ms for 36 | It inherited the SYNs, so it was taken for a new connection, whose first ACKs are prompt | Only a SYN that can have timed a side counts. A few small segments may wait too. A slow side is believed if it gives the known round trip | `messages_that_wait_for_delayed_acks`, `a_later_piece_keeps_an_rtt_…` |
| Segments above their sender's own MSS counted twice | That MSS stood in for the receiver's | 1,500 bytes stand in | `a_segment_above_its_senders_own_mss_…` |
| Two needless resends counted as one and a loss | The record took the larger of two counts | A repeat that is known to be spurious takes its own D-SACK, so the counts add | `a_probe_that_draws_a_dsack_…`, `a_needed_retransmission_and_a_second_…` |
| Resends after their ACK were lost, with a server beside split taps or after a repeated SYN-ACK | An ACK on another clock was believed only if its side took over 1 ms | It is also believed if it is older than any answer to this segment can be, or passed the same tap. A later piece inherits that bound | `a_segment_that_is_resent_although_…`, `a_syn_ack_that_is_repeated_…` |
| A SYN-ACK after 4.2 s counted again at the second tap | The compact state capped its time | It becomes a full state at the next packet, while that time is still the last | `a_syn_that_is_answered_at_its_fourth_try` |
| A resumed connection counted twice | A timestamp that seemed older vetoed it, and the mark too | Two exact numbers decide. With one, the record is `ambiguous` | `exact_numbers_resume_…` |
| A FIN's late retry counted as a connection | Nothing resumed a closed one | One that is retrying its close stays dormant | `a_fin_that_is_retried_for_minutes_…` |
| An open connection took a dormant one's packets | Dormant ones were asked only if no open one fitted at all | They are asked unless the fit is certain | `a_dormant_connection_keeps_its_packets_…` |
| An aborted connect was `one_way` | Its reset has the ACK flag and the number 0 | That acknowledges nothing | `a_reset_that_acknowledges_zero_…` |
| Resent single bytes were missed | One closed window made all later ones probes | The window reopens, once a probe's byte is acknowledged | `probes_of_a_closed_window_…` |
| A frame with a CRC error gave 14 retransmissions | The flags of pcapng were not read | It is `malformed`. The bits were checked against tshark's field masks | `gaps::a_frame_that_is_flagged_as_damaged_…` in `crates/analyze` |
| Ten probes of a traceroute were one packet | A SYN with another TTL was always a copy | Not with a higher TTL and newer headers | `each_probe_of_a_traceroute_…` |
| Packets to which a gateway added bytes counted twice | New bytes meant a new packet | Not if the tap awaits a copy with that IP ID, or without IDs of those bytes | `a_packet_to_which_a_gateway_…` |
| After a mirror dropped the SYN, the ACK counted twice | One trailing ACK was never taken back | It is, unless it is the sighting in hand | every story's drops |
| After a mirror's drop, a retransmission was taken for its copy | The tap still awaited one | A repeat that raises the direction's counts is a packet | `a_loss_within_a_flight_…` |

**Cost.** Connection state has version 5. A dormant connection grows by 2 to 6 bytes, and connections that retry their close now stay dormant. Not timed.

**What is left.** A traceroute's probes with neither IP ID nor timestamp look like copies. If a mirror drops a sighting of a segment that is sent more than once, a count can be off by one:
taps in series compare only their numbers of repeats, and nothing is kept for each packet.

**A slip.** A tester, a model, found with real Linux that the first row's fix took the RTT from a connection whose first SYN-ACK was lost: with both SYNs retried, it passed for midstream. Now only a piece without SYNs,
or one that resumes after the handshake, does. Test: `timing::a_new_connection_is_timed_by_its_first_data_if_both_syns_were_retried`.

The tester also found that a later piece with only small messages has no RTT if both of its sides are long, since the first is dropped before their sum is known. A dormant connection now keeps both sides' times, in a few more bytes,
and a side that takes as long as before is believed. Test: `a_later_piece_keeps_its_rtt_if_both_sides_are_as_long_as_a_delayed_ack`.
