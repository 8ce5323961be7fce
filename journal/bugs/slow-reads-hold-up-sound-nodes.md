# One disk with slow reads held up the failover of sound nodes

**Found by** an outside check, by a model that wrote none of the code.

**How it showed.** Each read of one disk took 0.9 s, and another node rebooted. Up to 6,318 records were late, and sound nodes were fenced.

**Cause.** Only the oldest read was timed, so a queue that moved was waited for however long it was.

**Fix.** Each read is timed from when it was asked for, with an allowance for the bytes ahead of it. Then the next holder is asked too, and the slow one comes last for 20 s. One rule now serves the own disk and others'.

**Cost.** On a link of under 20 MB/s, objects can be fetched from both holders.

**Tests.** `a_holder_with_slow_reads_holds_up_no_node_that_could_ask_another`. An older test required that small reads wait their turn without limit, which was the bug.
`a_read_that_only_waits_behind_a_large_one_is_not_repeated_elsewhere` replaces it.
