# H16: sorters passed the budget, and a pcapng cost its size times its interfaces

## Sorters
`analyze --memory 128MiB` took 429 MiB for 40 taps with one swapped pair of frames each. Each tap's sorter held a second of frames, up
to 8 MiB, and 152 KiB were budgeted.

Budgeting 8 MiB for every tap would have refused ordinary runs. So the first reading of a file measures how many bytes lie between a
late frame and its place. The sorter holds that much, and twice as much is budgeted. A file in order needs 16 KiB. Long pipes and files
that overlap get the full 8 MiB, so a budget that was accepted for many of those may now be refused.

Test: `clocks::what_sorting_needs_comes_out_of_the_budget` in `crates/analyze`.

## Interfaces
Each interface's tap read the whole file, several times: 300 interfaces in 16 MB took 9 CPU seconds, and as one tap 0.1 to 0.2.

A file with over 16 interfaces in use is now copied once into an unnamed file in `TMPDIR`, as a pcapng stream for each. The same run takes
0.65 s. One reader that hands frames to all taps would need no disk, but taps are sampled and read at different times and paces.

The copy takes as much room as the file without compression. If there is none, a warning says so and the file is read as before.

Tests: `the_taps_of_many_interfaces_do_not_each_read_the_file` in `crates/inputs`, and `grouping::many_interfaces_give_…` in `crates/analyze`.
