# A sound pipe of two interfaces was nearly all gap

**Who found it.** An outside check by a model that wrote none of the code.

**How it showed.** `dumpcap -i A -i B -w -` gave 600 partial records of 600, and `analyze` none from the same bytes.

**Cause.** dumpcap writes each interface's frames in runs. A pipe was not sorted, so each change of interface passed for a step of the clock.

**Fix.** The agent merges the interfaces by their own timestamps. Each is also a [source](../sources-vouch.md), since one could fail for up to 21 s with no gap.

**Test.** `interfaces_whose_frames_come_in_runs_are_merged_without_a_gap` and `a_busy_interface_that_falls_silent_beside_another_is_a_gap`.

**Cost.** Such a pipe's frames are copied once more, in up to 64 MiB.
