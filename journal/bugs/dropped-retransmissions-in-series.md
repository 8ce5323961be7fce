# A retransmission that a mirror dropped cancelled a link's loss (N14)

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** A link lost a segment, and the upstream mirror dropped its retransmission. `packets` was one too low, and the loss was missing or counted before the taps.
Each dropped retransmission of a segment that was lost further on also cancelled one loss of the link.

**Cause.** Taps in series compared counts. The downstream tap still owed a copy of the original, so the retransmission passed for that.

**Fix** (`crates/tcp/src/dedup/vantages/resends`). A direction keeps its newest 64 retransmissions that some vantage has yet to show. One that a later tap shows first is credited to those before it, until they show it themselves.
A segment that is in order at its tap counts as such a one if it is 9 ms later than the link's copies are, and has newer headers than all packets so far.

| Tried | What happened |
|---|---|
| Credit any repeat | A late original counted as a second retransmission. It must now be no older than its tap's latest packet |
| Order the taps by TTL alone | A new TTL that has reached one tap reversed the link. Nothing is credited after a change of TTL |
| End a train at each slow copy | Trains took 35% of a test's packets, where 40% are asked. They now end only if the headers differ too |

**Cost.** 16 bytes for each direction with vantages, together with [the late probe](clock-error-that-begins-and-ends.md), and a list for one with loss on a link.

**Left.** With neither IP ID nor timestamp, the sightings are those of an original that has queued between the taps. At first nothing was credited before a probe had passed all taps. With clocks far apart, or a lost probe, that left 22 of 1,500 random uploads short, and the test allowed 2%.
A retransmission is now also credited if all taps' timestamps or IP IDs are near each other. The test asks for exact counts.
At first that held only for one that fills a hole, which left 12 of the 1,500 wrong: an uncredited repeat still cancelled a loss of the link. And the IDs had to be near in one order, which left 24 of 15,000.
That left 5 of 15,000, which [are mended](../identity.md#merged-frames-optimisers-and-a-mirrors-drops) and tested by `nor_do_the_rarest_that_the_first_mirror_drops`. 3 of 60,000 are still wrong.
Crediting first retransmissions from before a tap joined changed none of the 12, and was undone.

**Tests.** `a_retransmission_that_a_mirror_drops_after_the_link_lost_its_original`, `retransmissions_that_the_first_mirror_drops_hide_no_loss`.
The first was an expected failure that also dropped the other sightings, and used bare headers. Those cases have two readings, so it now has clock offsets and exact counts in their place.
