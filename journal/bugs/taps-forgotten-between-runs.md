# After `add-tap` or `reset-time`, finished taps were neither waited for nor missing

**Found by** an outside check by a model that wrote none of the code. The fix and its tests are a model's too.

**How it showed.** Two taps' recordings were fed, a third tap was added, and all three were fed again. The first file was analysed alone, the others were
refused, and 136 of 617 whole records were wrong. After `reset-time` it was 222 of 1,224. It also showed with live agents after a replay.

**Cause.** A feed began a new run only if every tap was over. Any tap that had been declared since counted as the sign of a `replay`, which leaves the others out.
So leaving taps out was inferred, and nobody had asked for it. A reset also erased the feed by which a tap was known to have finished.

**Fix.** `state/runs.rs`. A run begins with a feed beside which no other goes on, whatever has been declared. A live feed never joins a run of recordings.
Taps that finished an earlier run then *rest*, which is a field of the state. `replay` names its feeds in a command of its own, and only those feeds leave
resting taps out. Any other feed has them waited for, also in the middle of a replay. A tap that 0.7.0 has forgotten rests after the upgrade, so the next agent that starts brings it back.
A tester of the fix, also a model, showed that a trial's tap then made every record partial, after an upgrade that `check-upgrade` had called safe. That command now names such a tap.

**Options.** Marking the added tap as expected needs no new field. But leaving out would have stayed the default, for example after a `replay` that died before its first feed.
A flag in the agent's `Hello` would have let a tap's key leave other taps out.

**Tests.** `no_six_steps_leave_a_tap_out_without_the_users_word` tries every sequence of six of 34 steps on three taps, from a new cluster and from one that has had a run.
With the old rule it fails after two steps. It also found a hole in the first version of this fix: an empty recording counted for a live run.

**Cost.** The Raft log has version 5. A feed that begins a run waits until the slowest shard has committed the last run's end.
