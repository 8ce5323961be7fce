# A resend that covered a hole and later bytes moved the loss behind the taps

**Found by.** A tester, which is a model that wrote none of the code, in release 0.7.0.

**How it showed.** A link between two taps dropped 10 small segments for a real Linux client without SACK. `lost_between_taps` was 0, and `lost_after_tap` 10.

**Cause.** Linux joins the lost segment with its successors. A segment with any repeated byte counted as a repeat, also at the tap that saw the hole.

**Fix.** A single segment that starts in an unacknowledged hole fills that hole.

**Test.** `a_segment_that_is_resent_together_with_its_successors_was_lost_where_the_hole_opened` in tcp's `recuts.rs`, at one tap, split and in series, with and without IP IDs and timestamps.

**Cost.** None.
