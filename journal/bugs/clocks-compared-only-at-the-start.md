# Large captures' clocks were compared only near their start

**Found by** an independent tester of the clients and connectors.

**How it showed.** A clock was slewed by 2 s after the start, and 2,477 of 16,137 records were whole and wrong. A step back of 0.9 s did the same once its gap had passed.
And with five minutes cut from two captures whose clocks were 37 s apart, the offset was not found: 38,258 connections were `one_way` for 2,882.

**Cause.** The rest of a large capture was sampled only if the captures began or ended apart, or had a long silence. The guess was that a wrong clock moves the ends. But captures that are cut or rotated
by their own clocks begin and end together by their timestamps, whatever the error.

**Fix.** Large captures are always sampled to their ends. That sample shows where clocks disagree, and ties the taps whose starts share nothing.
It takes only [lasting evidence](false-offsets-from-a-failover.md): the first form of this fix shifted sound clocks.

**Cost.** One more reading of every set of several taps in which one has over 6 MiB. `analyze` of 471 MB at two taps took 1.3 s on three cores, and 0.9 s before (medians of three runs).
In its final form, 578 MiB took 1.6 s, and 1.2 s with 0.4.0, measured the same way on a busy machine.
Comparing only the starts and the ends would be cheaper, but would miss a clock that goes wrong and comes back.

**Still open.** A long pipe is sampled only in its first 8 MiB. If that shares nothing with the other taps, or its clock goes wrong later, nothing is corrected or marked. Pipes of unrelated links look the same at the start,
so marking would make all their records partial. The pipes would have to be stored whole, or the clocks compared as they are analysed.

Files keep three limits, all as in 0.4.0, unless a step gives itself away by a silence or by the captures' ends:

- A clock that is wrong for under half a minute, or longer if the taps share little, goes unnoticed.
- So does an offset between taps that share nothing at their start, and then traffic only for a while. By their delays alone, both look like a failover.
- So does a slew or a long offset between taps in series that show only one direction. Its copies look like those of a queue, or like repeated probes.

**Tests.** In `crates/analyze`: `clocks::a_clock_that_is_slewed_…` and `clocks::an_offset_is_found_in_captures_…`, both seen to fail first. Expected to fail:
`clocks::an_offset_is_found_in_long_pipes_…`, `clocks::a_clock_that_is_wrong_for_under_half_a_minute_…`, `clocks::an_offset_is_found_between_taps_that_share_traffic_only_…` and
`clocks::a_slew_between_taps_in_series_…`.
