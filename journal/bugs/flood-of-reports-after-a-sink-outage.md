# The cluster collapsed when the sink came back after a long outage

**Found by** an independent tester of the core. 0.3.0 has it too.

**How it showed.** With 5,400 files in the outbox, five nodes had no leader from 16 s after the sink's return. Each held up to 11,000 links, and their
memory grew without bound.

**Cause.** A node reported every uploaded file to the leader at once, and again every 0.5 s. Each report took a link of its own and lived for 5 s.
Once the log trailed, the repeats kept it behind.

**Fix.** A node has at most 16 reports waiting. A file's delay still counts from its upload.

**Cost.** The outbox shrinks by at most 16 files for each node and round trip through the log.

**Tests.** `a_backlog_is_reported_a_few_files_at_a_time_while_the_log_takes_none` failed before the fix.
