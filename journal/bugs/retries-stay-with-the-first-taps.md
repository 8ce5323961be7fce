# A handshake that succeeded left its retries in the row of its first taps

**Found by** the [oracle for answers](../../docs/testing.md#longer-checks), which a model wrote.

**How it showed.** In `report loss --by pair`, a pair had 7 `handshake_retries` where its records had at least 8.

**Cause.** Unanswered SYNs are booked without the server's tap. A success took them back from the row that has it.

**Fix.** When a first piece's count moves to other taps, its retries move with it. So do those that a minute's end had booked before the first count.
A later piece keeps the earlier ones' retries apart by their taps, and a success takes each back from its own row. The oracle no longer excuses the column.

**Cost.** A dormant handshake stores its taps once more, and again for each other set that saw a piece.

**Tests.** `a_handshake_that_succeeds_leaves_no_retries_with_the_taps_that_it_began_with`, `nor_does_a_handshake_whose_taps_change_in_a_piece_between`, `retries_that_a_minutes_end_has_booked_follow_a_handshake_that_succeeds`.
