# `report taps` booked a gap's first seconds on the next minute

**Found by** an independent tester of the fixes.

**How it showed.** A gap from 08:00:44 to 08:01:24 read as 0 and 40 s. `report gaps` had it right.

**Cause.** The total came from samples alone, and a rise went to the later sample's minute. Samples are 10 s apart, and further after a wait.

**Fix.** If a tap misses a second after its last sample before a range's edge, the next rise is split there. The later side gets as much as its
missing seconds can hold, and the earlier side the rest. Adjacent ranges still add up.

Turned down: counting only the missing seconds makes a second of every truncated frame. Null at such an edge would be null for every range of a dead
tap. `refused` and `dropped` have no such second source, and got [a fix of their own](drops-booked-on-the-next-minute.md).

A tester of the fix found a dead tap's total null, or too low, until the next minute's first sample. A gap that filled the last interval and goes on
to the range's end now counts up to there.

**Cost.** One more minute is read if a range ends just after a gap.

**Tests.** `a_gap_that_begins_in_a_minutes_last_seconds_is_not_denied_there` failed before the fix. As an expected failure it had samples only, and
accepted anything but 0. It now also has the missing seconds that a cluster writes, and demands the exact totals.
