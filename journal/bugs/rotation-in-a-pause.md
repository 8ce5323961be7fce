# A complete rotation that changes file in a long pause was partial

**How it showed.** Steady traffic paused just where one file ended and the next began. The records near the pause were partial.

**Cause.** An unusual silence in steady traffic was enough to suspect a missing file.

**Fix.** It no longer is if the names have consecutive counters of `tcpdump -C` or `dumpcap -b`. Connections that skip bytes, or appear in mid-stream, still make a gap.

**What cannot be known.** With other names, the same bytes come from a link that paused and from a rotation that lacks a file, if no connection spans the silence. Partial is the answer that is never wrong.

**A fix that was undone.** For a while it was no gap if many connections had all closed before the silence, and none was under way after it. The guess was that a missing file cuts at a chance moment,
and leaves some open. An independent tester of the fixes showed that `tcpdump -G` cuts on the whole second, between the rounds of a poller. With one of five files missing, 1,200 of 6,000 records were whole and `one_way`.
Asking that the traffic never ran out elsewhere would still fail for a job that runs once in each file.

**Cost.** Files that were renumbered by hand to look like one run can hide a missing one that no connection spans.

**Tests.** `ends::a_counter_tells_a_pause_…` and `ends::a_silence_at_the_change_of_file_…` in `crates/analyze`. Expected failure: `ends::a_pause_at_the_change_of_file_is_no_gap_without_a_counter`.
