# A guessed shift of sequence numbers counted bytes twice

**How it showed.** Seed 165317 of `whatever_the_taps_miss_a_shift_invents_nothing_in_a_whole_record` gave a whole record with 10,999
bytes for 10,000. A firewall between two taps shifted the server's numbers, both taps missed the SYN-ACK, and one missed the client's first ACKs.

**Cause.** Without a SYN-ACK, the shift is taken from each side's first acknowledgement, which need not be of the same byte. The
record already gave no gaps then. But the server's segments from both sides were still told from their copies by that guess.

**Fix.** If the shift is only guessed, and the server's segments are seen in two numberings, the record is `ambiguous`. The property test
passes 400,000 seeds.

**Test.** `a_shift_invents_no_bytes_if_both_syn_acks_and_one_sides_first_acks_are_missed`.
