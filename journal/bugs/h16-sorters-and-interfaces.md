# H16: sorters passed the budget, and a pcapng cost its size times its interfaces

## Sorters
`analyze --memory 128MiB` took 429 MiB for 40 taps with one swapped pair of frames each. Each tap's sorter held a second of frames, up
to 8 MiB, and 152 KiB were budgeted.

Budgeting 8 MiB for every tap would have refused ordinary runs. So the first reading of a file measures how many bytes lie between a
late frame and its place. The sorter holds that much, and twice as much is budgeted. A file in order needs 16 KiB. Long pipes and files
that overlap get the full 8 MiB, so a budget that was accepted for many of those may now be refused.

Test: `clocks::what_sorting_needs_comes_out_of_the_budget` in `crates/analyze`.
