# L11: a failing log or a closed terminal lost an agent's packets

**How it showed.** A log line that could not be written aborted a node or an agent, before its spool was filled. A blocked standard error stopped a tap. SIGHUP spooled nothing.

**Cause.** The logger panicked or blocked, which the [queue for log lines](../log-queue.md) had cured already. SIGHUP had no handler. The counters and the last error were
printed with macros that panic on a terminal that is gone.

**Fix.** SIGHUP stops an agent like SIGTERM, but a second one does not kill it, since a closing terminal sends two. A handler would undo `nohup`, so none is set if the signal came ignored.
That is read from `/proc`, because `sigaction` needs unsafe code. The agent's own lines ignore a failed write.

**Cost.** None. Without `/proc`, SIGHUP still kills. An agent whose output is blocked has spooled everything, but waits for its reader before it exits.

**Tests.** `a_terminal_that_closes_stops_the_agent_in_order` and `under_nohup_the_agent_outlives_its_terminal`, both with all output going to `/dev/full`.
