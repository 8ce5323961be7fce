# Two of 12,000 new seeds fail (open)

**Found by** a run of the simulator. Neither is traced, and no fix was tried.

- **2651789** cuts all taps off for 46 s, with a `max-lag` of 10 s. The reports reach their count of the packets from before the cut only after it, 56 s late.
  The check pairs the n-th packet with the time at which n are counted, so it may be the check that is wrong. Builds from before the changes to the reckoning of lag fail too.
- **3650108** steps a lone node's clock by two minutes, and cuts and kills it. `status` gives a worst delay of 9.1 s where it was at least 9.75 s. No record
  was late. It began to fail when [deadlines were counted from the sealing of batches](late-count-after-a-stall.md), which also made the check stricter.

**Tests.** `packets_from_before_a_cut_of_all_taps_are_in_the_reports_on_time` and `the_worst_delay_is_right_after_a_lone_nodes_clock_has_stepped` are expected to fail.
