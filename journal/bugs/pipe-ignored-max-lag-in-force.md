# A pipe's agent went by its file's `max-lag`

**Found by** an independent tester of the fixes. The fix for [held-up pipes](held-up-pipe.md) caused it.

**How it showed.** After `admin set --max-lag 8s` the cluster gave up on a quiet pipe whose agent still waited, and refused its next packets in four of eight runs.
With 60 s the agent gave up after 24 s.

**Cause.** The agent read the value once, from its file.

**Fix.** It uses the value in the latest `Welcome`, which nodes send again at every change. The file counts only until the first. This costs nothing.

**Test.** `live::a_silent_pipe_is_waited_for_as_long_as_…` in `crates/cli`.
