# A failover still made `analyze` shift a sound clock

**Found by** an outside check, by a model that wrote none of the code.

**How it showed.** Two captures on one clock shared only connections that moved from one tap to the other after a blackout of 12 s. 104 of 216 whole records were 7.7 s early.
The [earlier fix](false-offsets-from-a-failover.md) had covered only what lies beyond the first sample.

**Cause.** Karn's rule was applied within one tap. A segment that one tap saw lost and the other saw resent counted as one sending, so its answer seemed slow, or to precede it.

**Fix.** `clocks/matching.rs` applies the rule across taps. A sighting that another tap shares is evidence only if its IP ID or timestamp shows the same sending, or if its own tap
shows that it is new. New data is known to be so if the tap saw the direction's SYN, or has followed it for 3 s. Once a direction shows a resend across taps or after a stall, none
of its answers counts as prompt. That also ends the false clock step of an ACK that waits for a retransmission, and the refusal of a rotation whose files repeat each other's handshakes.

**Cost.** Packets without identifiers correct no clock between taps in series if the capture has under 3 s of one direction's data in midstream, or only SYNs.

**Limit.** A resend whose original passed no tap at all looks new.

**Tests.** `a_failover_is_no_offset_although_its_resends_are_all_that_the_taps_share` and `an_ack_that_waits_13_s_for_a_retransmission_shows_no_clock_step`.
`a_clock_is_corrected_by_packets_without_identifiers_also_in_midstream` keeps the sound case.
