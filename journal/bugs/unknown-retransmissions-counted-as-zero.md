# The loss report said 0% where the records said unknown

**Found by.** A tester, which is a model that wrote none of the code, in release 0.7.0.

**How it showed.** 40 crafted downloads were sprayed over two layers of taps, and 5.1% of all packets were retransmissions. Every `s2c_retransmissions` was null, as documented. `report loss` gave 0%, with no note.

**Cause.** A null was booked as 0, and the direction's packets stayed in the denominator. The ACKs' direction made the sum known.

**Fix.** Bookings and summaries count such *unjudged* packets. The rate is of the others, and a note says so. Over a tenth, the rate and the counts are null, and so absent from `/metrics`.
The count is part of a connection's baseline, so a direction that turns null takes its earlier packets out together with its retransmissions.

**Test.** `packets_whose_retransmissions_are_null_do_not_pass_for_sound_ones` in report's `bookings.rs`.

**Cost.** 16 bytes for each row in memory, and one number in a file's row that has such packets. Summaries from before version 5 cannot tell, and read as they did.
