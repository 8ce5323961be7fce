# A failover still made `analyze` shift a sound clock

**Found by** an outside check, by a model that wrote none of the code.

**How it showed.** Two captures on one clock shared only connections that moved from one tap to the other after a blackout of 12 s. 104 of 216 whole records were 7.7 s early.
The [earlier fix](false-offsets-from-a-failover.md) had covered only what lies beyond the first sample.

**Cause.** Karn's rule was applied within one tap. A segment that one tap saw lost and the other saw resent counted as one sending, so its answer seemed slow, or to precede it.

**Fix.** `clocks/matching.rs` applies the rule across taps. A sighting that another tap shares is evidence only if its IP ID or timestamp shows the same sending, or if its own tap
shows that it is new. New data is known to be so if the tap saw the direction's SYN, or has followed it for 3 s. No answer counts as prompt if its segment may have been resent, or
waited out a stall. That also ends the false clock step of an ACK that waits for a retransmission, and the refusal of a rotation whose files repeat each other's handshakes.

**What the first fix broke.** A tester, also a model, showed three kinds of capture without timestamps whose wrong clocks were no longer corrected. One stall or doubtful segment discredited all of its direction's answers,
and bare handshakes in series were never evidence. Now only the answers at a resend are left out, and two taps count as in series if one shares three quarters of its segments with the other.
`a_clock_is_corrected_by_bare_handshakes_in_series_and_by_acks_although_one_segment_timed_out` shows it.

**Limit.** A resend whose original passed no tap at all looks new.

**Tests.** `a_failover_is_no_offset_although_its_resends_are_all_that_the_taps_share` and `an_ack_that_waits_13_s_for_a_retransmission_shows_no_clock_step`.
`a_clock_is_corrected_by_packets_without_identifiers_also_in_midstream` keeps the sound case.
