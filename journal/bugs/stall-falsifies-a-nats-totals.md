# A stall on one side of a NAT falsifies its totals

**Found by** a tester, a model that wrote none of the code.

**How it showed.** After an outside tap's stall of 15 s, 217 of 471 asymmetric connections counted as symmetric, with bounds of 44 to 54%. After an inside tap's, `report routes` had 784 connections for 499.

**Cause.** The inside leg counts a connection, and the outside leg turns it asymmetric. Nothing noted that only one of them was left out. Routes joined all outside legs to the inside ones that remained, and listed the rest again as unknown.

**Fix.** A row counts the legs that are left out on each side. Its paths are null if they differ by over 1%, as for legs that it lacks, and each such outside leg widens the bounds. Routes are not joined where many inside legs are unknown.

**Test.** `legs_that_are_left_out_on_one_side_neither_change_paths_nor_count_twice`.

**Cost.** One byte in each row of a summary.
