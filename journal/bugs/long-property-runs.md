# What long runs of the property tests and the simulator found

## A record depended on the time of day
Seed 538 of `booking::no_record_depends_on_where_the_lines_fall` gave a later piece a `server_rtt_us` that was null when all
packets came 40 s later.

A direction's first packet in a later piece picks the timing tap. The fast path skipped that, and kept the remembered tap. A connection's
first packet after each multiple of 2²⁸ µs takes the general path, so the time of day decided. `fast_path::…` in `crates/tcp` missed it,
because it compares only first pieces. The fast path now leaves a direction's first packet to the general one. The seed is in the test.

The first guesses were wrong: that slices reorder two packets of the same microsecond, and that booking changes the state.

## Packets in no record
`floods::a_key_that_is_swamped_…` lost 3 of 1,000 packets before [L2](l2-scrubber-loses-packets.md) was fixed, and none after.

## Whole after a gap, ambiguous without it
A fuzzer with malformed traffic hid packets in gaps. In 3 of about 90,000 seeds a record was whole, where the run without the gap had it `ambiguous`.

**Fixed: a SYN beside a partial connection.** A partial connection that knows its client's ISN did not taint a new SYN on its ports. But with nothing
missing it may be `ambiguous`, and then marks any new connection within 64 KiB of its numbers. Such a SYN is now tainted too. So a pair of ports stays partial after a gap
while each connection begins that near the last, and before that one's record has closed. Asking that both numbers be near failed: the partial connection had taken another's reset.
Test: `outages::a_syn_near_a_partial_connections_numbers_…`.

**Fixed: [what follows a partial connection's reset](after-a-partial-reset.md).** The other two seeds had that.

**Not traced.** With evictions, one of 8,690 seeds did the like, for a SYN at the very end of a 30-day `idle-timeout`. The seed was not kept, and seeds 0 to 3,908 did not show it.

**The fuzzer's leak was its own fault.** Where a gap hid every packet, it never advanced the tracker as far as that gap, which was therefore still held.
With those runs left out, the check passed in about 90,000 seeds.

## A tap was given up on early after two restarts
Simulator seed 832106 gave a tap up after 23 s of silence, with a `max-lag` of 30 s. A node restarted after an outage and heard no tap. It
committed a wait from where its shards stood, which was long before the tap fell silent. After the next restart, that outage counted as the tap's lag.

A node now commits where a tap stands only as far as it knows: from when it first missed the tap, and not at all if it has heard no tap since
it woke. The next node's wait then begins afresh. Committing only the first of these failed, since a deaf node's present is its shards' position.
`restarts::an_outage_before_a_wait_…` in `tools/sim` has the case.

## A lone node with a wrong clock understated its worst delay
Seeds 3830371 and 3830553 failed as `UncountedLateness`. In both, the only node's clock is an hour off. They had different causes.

**3830553 was a bug.** A node forgets a tap's clock after 5 s of silence. After a pause of that length, its own clock won the vote alone. One commit
dated its deadlines an hour ahead, so their records had no delay. The other way round, records would have counted as an hour late.
Deadlines now run on from the last vote that had a second clock. While no other is heard, they therefore drift with the node's steady clock.
A node that has heard none since it started still has only its own. Test: `lateness::a_lone_node_with_a_wrong_clock_…` in `tools/sim`.

**In 3830371 the checker was wrong,** and the clock had no part. One tap had a lull of 1.3 s, and held its watermark for 0.86 s to see whether its mirror
had gone dark. A deadline runs from the watermark, but the checker took that to be punctual. It now notes when each held batch was let go.

## Seed 1860614: the input ended twice
It fails as `SilentlyWrong`, on 6bbc475 and a72db07. All taps read recordings. One was retired and the others finished, so a connection was rightly closed as
`end_of_feed`. Then the retired tap was added again, and sent three more of its packets. The reference knows only that last end. This is the false alarm of
[seed 1701399](w15-silently-wrong-seeds.md), and the checker's fault.

It now notes each time that all feeds had ended before a tap was added. Whether a shard reached such an end first is a race, so the one tracker is run for
each possible history, and all of a shard's records must fit one of them. Accepting `end_of_feed` for `idle` would have been looser, and would not cover the later packets,
which begin a new record. Seeds with one end are checked as before. The seed is in `seeds_that_found_bugs_pass`.

## The last runs
N is each of the six families' first digit, 0 to 5.

| build | seeds | result |
|---|---|---|
| 6bbc475 | simulator, N860000 + 1,100 | 6,599 pass, and 1860614 fails |
| between that and a72db07 | simulator, N861100 + 100, for N up to 2 | pass |
| a72db07 | simulator, N870000 + 100 | pass |
| 24d41ff | simulator, N880000 + 30 | pass |
| a72db07 | `crates/tcp`, 2,000 seeds | pass |
| a72db07 | `crates/conntrack`, 2,000 seeds | 103 of 105 tests pass. `schedule::what_an_eviction_…` and `tap::every_sighting_…` were stopped unfinished, and pass with their default seeds |

An independent review read four fixes, and found no fault. It ran only existing tests, with these seeds: the time of day and the two restarts above,
[the guessed shift](guessed-shift.md), and [joined rows](joined-rows-that-differ.md), where it compared the view's choices of a piece with the program's.
