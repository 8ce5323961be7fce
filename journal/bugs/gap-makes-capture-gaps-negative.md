# A tap's gap makes capture gaps negative

**Found by** a tester, a model that wrote none of the code.

**How it showed.** After an agent's stop of 25 s, the whole sink had −9 `capture_gaps`.

**Cause.** A connection came back with a hole, which was booked in a period that is left out. A minute later its record could no longer tell its gaps, and that took the hole back from a period that is used.

**Fix.** Once a connection has had a period left out, a count that becomes null, a gap that is not new and causes beyond a period's own retransmissions are booked as left out. So is what lowers a count right after such a period.

**Test.** `what_a_gap_has_left_out_is_not_taken_back_from_what_is_used`.

**Cost.** Two spare bits of a baseline.
