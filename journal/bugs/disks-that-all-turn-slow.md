# When all disks turn slow, one node can be fenced (open)

**Seen.** An [independent review of the controller](../second-look-control.md) made every sync on three nodes take 0.5 to 7 s, for a minute. One node was fenced once. With 0.3 to 2 s and 1 to 3.5 s, none was.

**Cause.** A commit has stalled if it takes over 5 s, and four times as long as most nodes' longest of the last 10 s. As the trouble begins, one node can draw a long sync while the others still draw short ones.
That is from the code, and the run was not repeated.

**Why it stays.** For those 5 s the reports are the same as when only that node's disk is bad, and that node has to be fenced for its records to be on time.
A longer wait would trade a needless failover, which loses nothing, for late records.

**Test.** `no_node_is_fenced_for_meeting_first_what_all_disks_do` in `crates/cluster` is expected to fail.
