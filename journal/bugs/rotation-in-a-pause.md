# A complete rotation that changes file in a long pause was partial

**How it showed.** Steady traffic paused just where one file ended and the next began. The records near the pause were partial.

**Cause.** An unusual silence in steady traffic was enough to suspect a missing file.

**Fix.** It no longer is if the names have consecutive counters of `tcpdump -C` or `dumpcap -b`. Connections that skip bytes, or appear in mid-stream, still make a gap.

**What cannot be known.** With other names, the same bytes come from a link that paused and from a rotation that lacks a file, if no connection spans the silence. Partial is the answer that is never wrong.

**Cost.** Files that were renumbered by hand to look like one run can hide a missing one that no connection spans.

**Tests.** `ends::a_counter_tells_a_pause_…` in `crates/analyze`. Expected failure: `ends::a_pause_at_the_change_of_file_is_no_gap_without_a_counter`.
