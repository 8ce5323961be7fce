# A quiet pipe's agent is given up on before `max-lag` is over

Open. **Found by** an independent tester of the fixes.

**How it shows.** The agent of a sparse pipe was paused for 22.5 to 23.5 s, with a `max-lag` of 24 s. The cluster gave up on it, and the packets of the pause
were refused and went to the spool. The time is a gap, so no record is whole and wrong. Release 0.3.0 does the same, with a gap that is 2 to 4 s shorter.

**Cause**, by reading. A quiet pipe's watermark trails by the 2 s for which its tool may buffer a frame, and the nodes count that as lag.

**No fix was tried.** The nodes do not know that a tap is a pipe. To allow every tap 2 s more would delay all records after any tap's failure.
Raise `max-lag` by 2 s, or use `--interface`.

**Test.** `pipe_pace::tests::a_quiet_pipes_agent_can_stall_…` in `crates/agent` is expected to fail. It shows only the agent's side.
