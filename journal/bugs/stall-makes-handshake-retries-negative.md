# A stall made `handshake_retries` negative

**Found by** a tester, a model that wrote none of the code.

**How it showed.** SYNs were retried over a dead link while a tap was behind, and succeeded later. The whole sink had `handshake_retries` -87. A gap did the same. A success within the stall left the earlier retries standing.

**Cause.** Each retry was booked in its period's scope, used or left out, and the success took all of them back in its own.

**Fix.** Retries are booked in the scope of the connection's count, and move with it.

**Test.** `handshakes_that_succeed_after_a_stall_leave_no_retries` in `crates/report`. Without the fix, 9 of its 12 cases had from -93 to 49.

**Cost.** An attempt that is left out has all its retries left out. By reading, those that a minute's end books before the first count can still stay in another scope, and so can an earlier piece's.
