# Handshakes from just before `abandon` counted as failed, unmarked

**Found by** a tester, a model that wrote none of the code.

**How it showed.** Two that succeeded were booked as failed, in the minute before the abandoned ones.

**Cause.** By reading: a handshake's result stays in its first minute, and the state that would have corrected it was given up. The run was not repeated.

**Fix.** The result is lost with that state. So `report handshakes` has null rates and means in each row that reaches within five minutes of an abandoned one, and says why.

**Test.** `handshakes_from_just_before_an_abandoned_minute_may_have_succeeded_unseen`.
