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

**Long pipes.** Its fixer found that a long pipe was compared only in its first 8 MiB. If those shared nothing with the other taps, or its clock went wrong later, the command succeeded with wrong records.
`clocks/recheck.rs` now samples such a pipe as it is read, and applies the same two rules when the last pipe ends. The records are out by then, so the command fails and names the taps, as it does for drops that a pipe tells late.
That costs a second parsing of the pipe's frames, and 2 MB. Two pipes of 250 MB in all took 1.8 s on three cores of a busy machine, and 1.4 s with 0.5.0 (medians of three, the new build without link-time optimisation).

Marking beforehand is no way out: pipes of unrelated links look the same at the start. Copying pipes whole into `TMPDIR` would allow a correction. It was not built, since a stream could then fill that disk, or memory if it is a tmpfs,
and an endless one would never give a record.

**Still open.** Three limits remain, all as in 0.4.0, unless a step gives itself away by a silence or by the captures' ends:

- A clock that is wrong for under half a minute, or longer if the taps share little, goes unnoticed.
- So does an offset between taps that share nothing at their start, and then traffic only for a while. By their delays alone, both look like a failover.
- So does a slew or a long offset between taps in series that show only one direction. Its copies look like those of a queue, or like repeated probes.

**Why they stay.** Take a sound capture in which every segment of some connections first passes no tap, its ACK is lost after tap a, and it is resent 3 s later past tap b. Those are the bytes of a capture in which b's clock
is 3 s ahead meanwhile. The first must be left alone, and the second needs a gap. Only the time that it lasts makes one likelier, so a lower bound than half a minute would just move the error to failovers, which are far more common.
The tests are such a pair: `a_burst_of_retransmissions_…` and `an_offset_is_found_between_taps_that_share_…` have the same shifted connections.
In series, a clock that gains gives the bytes of a queue that fills. The test's clock loses, so its copies come before their originals. Only the TTL says which is the original, and that is wrong past a device that resets it, and for a scanner that
repeats its probes on another path. A rule for that case alone was not tried: it would mark those, and leave the other half open.

**Tests.** In `crates/analyze`, each seen to fail first: `clocks::a_clock_that_is_slewed_…`, `clocks::an_offset_is_found_in_captures_…`, `clocks::an_offset_is_found_in_long_pipes_…` and `clocks::a_clock_that_goes_wrong_after_…`.
The third was an expected failure that asked for right or partial records, and now asks for the fault. Expected to fail:
`clocks::a_clock_that_is_wrong_for_under_half_a_minute_…`, `clocks::an_offset_is_found_between_taps_that_share_traffic_only_…` and `clocks::a_slew_between_taps_in_series_…`.
