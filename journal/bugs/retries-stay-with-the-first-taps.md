# A handshake that succeeded left its retries in the row of its first taps

**Found by** the [oracle for answers](../../docs/testing.md#answers-against-the-records), which a model wrote.

**How it showed.** In `report loss --by pair`, a pair had 7 `handshake_retries` where its records had at least 8.

**Cause.** Unanswered SYNs are booked without the server's tap. A success took them back from the row that has it.

**Fix.** When a first piece's count moves to other taps, its retries move with it.

**Left.** A later piece knows how many retries the earlier ones had, but not the taps of each. `nor_does_a_handshake_whose_taps_change_in_a_piece_between` is the expected failure.
By reading, the same holds for retries that a minute's end had booked before the first count.

**Test.** `a_handshake_that_succeeds_leaves_no_retries_with_the_taps_that_it_began_with`.
