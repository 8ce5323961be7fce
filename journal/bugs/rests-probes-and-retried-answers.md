# Four small miscounts that 0.8.0's first fixes left or caused

**Found by** the models that tested those fixes. Each had an expected failure, which now passes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A lost full segment and its tail counted as one loss, if together they would fill an Ethernet frame | The MSS is kept to 100 bytes, so the sizes alone had to tell a segment that was cut anew | A direction keeps the length of its longest packet. No original was longer | `a_full_segment_and_a_short_one_are_two_also_if_together_they_would_fill_an_ethernet_frame` |
| A first retransmission in two parts counted as two losses, if it ended the data | The same | Two parts that make exactly the longest packet are one | `a_streams_first_rest_is_no_loss_also_if_nothing_follows_it` |
| A traceroute with bare headers had too few packets | Its probes differ only in the TTL, as a mirror's copies do | A SYN whose TTL is at most 30, and above all earlier ones at its tap, is a new probe | `each_probe_of_a_traceroute_is_a_packet_if_only_its_ttl_differs` |
| Seen only from the server, a connection counted twice if its SYN-ACK was retried and it then waited for over 136 s | It was remembered either as a handshake or as established | It is remembered as both | `it_may_wait_for_minutes_also_if_its_syn_ack_was_retried` |

**Cost.** A connection's state has 248 bytes for 240, which [a link's segments](links-with-clock-offsets.md) share. Trains read each packet's length once more. Speed was not measured.
