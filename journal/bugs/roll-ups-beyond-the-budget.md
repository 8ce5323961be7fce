# A leader's roll-up took a small node past its memory budget

**Found by** a tester, a model that wrote none of the code.

**How it showed.** Under eviction, nodes of 72 MiB peaked at 76 to 82 MiB, and one of 96 MiB at 98.

**Cause.** Two guesses were wrong: the program's code, which has grown by 2 MiB resident since 0.7.0, and restarts. A node's memory was steady near 60 MiB, and rose by up to 18 MiB for under a second.
An allocator that noted its callers showed the leader's roll-up of a minute with many servers in every node's peak. Their table holds up to 17,408 rows of 616 B. It doubled as it grew, and was copied whole to be cut to a file's 1,024 rows.

**Fix.** The table gets its full room once, and only the rows that are written are copied. Files have the same bytes as before.

The tester's script was run again on release builds, with 2 to 7% of steal time. Nodes of 72 MiB peaked at 72, 70, 68 and 68, against 82 just before. Those of 96 MiB, with a heavier load, peaked at 86 and 82.
The outside script of the outbox passed twice.

That was not enough. Another tester's history, which had peaked at 88 MiB, still reached 77 and 78. There 38 MiB of the program's file were resident, not 33.
So a roll-up's servers now get a sixth of a node's usable memory, and a digest holds no more of them than it can use.
That history then peaked at 72 and 70 MiB, and a third tester's at 70 of 71. So the least budget holds, with little margin.

**Cost.** With a budget under about 128 MiB, a minute with thousands of servers loses the smaller ones sooner. `error_pct` and the reports' notes include that.

Raising the program's reserve from 52 to 64 MiB had been built and not kept: it refuses budgets that 0.7.0 took.

**Test.** `rolling_up_a_scan_takes_little_more_memory_than_the_rows_that_a_reader_holds`.
