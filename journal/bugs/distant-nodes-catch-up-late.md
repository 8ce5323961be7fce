# Distant nodes caught up too slowly after a cut, and exported nothing early

**Found by** an independent tester of the core.

**How it showed.** With sites 280 ms apart and the default settings, a cut of 20 s made 295 to 727 of 18,400 records late, by up to 3 s. The cores were idle.

**Causes.** A node that [catches up](../catching-up.md) keeps its commits to a second. Round trips alone took longer than that, so each commit held about one batch.
And early exports counted a record's time from when its batch was heard, although its deadline runs from when the batch was sealed.

**Fix.** A commit may take half as long again as one without packets took in that wait, up to 2 s (`worker/ration.rs`). Early exports also go by the taps' seals, less 0.75 s for their way (`node/waits.rs`).

**The first half alone** cured a cut of two taps (419 late, then none), but not one of a whole site (266 late).

**Cost.** After a cut, a shard that is still catching up exports more records early, as `tap_behind`. These would have been late. During a wait, a node looks at every tap's
batches for each step of its search for what is due. Neither half was measured at full load.

**Tests.** `distant_nodes_catch_up_in_time_after_a_cut_of_22_s` in the simulator, which was seen to fail with neither half and with only the first, and `commits_that_are_slow_only_for_their_round_trips_grow`.
