# W17: a damaged file read as a dead link, and an empty folder as a sink

**Seen.** With one summary truncated, `report loss` called a healthy link dead. An empty folder in the sink's place "holds no records yet".

**Cause.** A link is dead if packets stop on it and none crosses, and what crossed was in the unreadable file. An empty folder was taken for
a new sink, although a node leaves its mark as it starts.

**Fix.** A spell is left out if a minute that showed its beginning has an unreadable summary, or lacks one by the audit. That includes the
minutes before the range, and all of an unfinished `analyze`.

Every answer now checks that the sink holds something of crosstap's, so a running console notices too. `analyze` leaves
`analyze-found-nothing` if it has nothing else to write.

That check also kept `console --config` from starting before a new cluster's first node, or while the sink was away. It now
leaves the check to the views, unless a sink is named.

**Cost.** A link that really died in such a minute is not named. The empty output of an earlier release's `analyze` is refused.

**Tests.** `a_link_is_not_called_dead_for_a_minute_that_lacks_a_file` and `a_sink_that_is_replaced_by_an_empty_folder_is_an_error` in
`crates/report/tests/report/wholeness.rs`; `an_empty_folder_is_no_sink_…` and `a_clusters_console_starts_…` in `crates/cli/tests/cluster/sink.rs`.
