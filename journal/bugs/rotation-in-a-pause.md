# A complete rotation that changes file in a long pause was partial

**How it showed.** Steady traffic paused just where one file ended and the next began. The records near the pause were partial.

**Cause.** An unusual silence in steady traffic was enough to suspect a missing file.

**Fix.** It no longer is if the names have consecutive counters of `tcpdump -C` or `dumpcap -b`. Connections that skip bytes, or appear in mid-stream, still make a gap.

With other names it no longer is if the traffic ran out and began anew: over five connections were open at a time, all of the last 3 s closed, and the next file shows each one's opening.
A missing file cuts at a chance moment, and would leave some open on both sides.

**What cannot be known.** If connections come one at a time, the same bytes come from a link that paused and from a rotation that lacks a file. Partial is the answer that is never wrong.

**Cost.** A missing file that no connection spans can be hidden by files that were renumbered by hand, or if the traffic paused at both of its ends, and nowhere else.

**Tests.** `ends::a_counter_tells_a_pause_…`, `ends::a_pause_at_the_change_of_file_…` and `ends::a_silence_at_the_change_of_file_…` in `crates/analyze`.
