# `report taps` gave 0 drops for a pipe that had not told any

**Found by** an independent tester of the clients and connectors.

**How it showed.** For a range with the cluster's first minute, `dropped` was 0 behind a live pipe, where the manual promises null.

**Cause.** A new cluster's first sample says that all totals begin at zero. Later samples without a total were skipped, as those of a leader that has
not heard the agent are.

**Fix.** If the agent's latest sample in the range has its refusals and no drops, `dropped` is null.

**Cost.** None.

**Tests.** `drops_are_null_while_a_pipe_does_not_tell_them` failed before the fix.
