# A drop before the first frame hid a late start

**Found by** an independent tester of the fixes. 0.3.0 has it too.

**How it showed.** A capture started 240 s late, and its first frame reported a drop. 11,097 of 20,000 records were whole and wrong, despite the warning.

**Cause.** The frame's own gap was reported first. The late start ended no later, and so passed for nothing new.

**Fix.** At the first frame, the gaps that began earlier are reported first.

**Test.** `gaps::a_drop_before_the_first_frame_…` in `crates/analyze`.
