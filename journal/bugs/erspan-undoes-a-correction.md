# An ERSPAN III mirror undid its tap's clock correction

**Found by.** A tester, a model that wrote none of the code, in 0.9.0.

**How it showed.** A tap was 50 ms behind. Its correction went to 92, 135 and 200 ms, and dragged two true clocks along. 702 of 1,934 records had no round trip, and some had a wrong one.

**Cause.** The switch's clock was compared with corrected stamps. The correction passed for delay, and was taken off again.

**Fix.** It is compared with the capture's own stamps.

**Test.** `a_switchs_timestamps_leave_a_correction_as_it_is`

**Cost.** 8 bytes for each frame that waits for its order.
