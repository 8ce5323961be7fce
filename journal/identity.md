# Identity: counting packets by their headers

**Problem.** The series score takes whole vantages for in series or in parallel. That miscounted `packets` and `bytes` beside a sampled mirror, when the TTL
changed by one, after a move to other taps, in a handover during a recovery, and in sprayed layers.

**Choice.** The vantages stay. Beside them, a *ledger* matches the last 256 packets by their headers, and only corrects the record. It opens at a handshake past
several taps, at a join and at a change of TTL, and closes once the series is plain. While it is open, the fast path and trains are off, so the three paths stay equal.
It gives up on merged frames, on mirrors that copy, and on rewritten headers. A handover's repeat with an old IP ID or timestamp is left out of `packets` by a rule of its own.

Uploads with IP IDs and clocks within 3 ms, of 300. "Before" is wrong `packets` of the client and of the server. "After" is any wrong `packets`, `bytes` or `retransmissions`.

| | Before | After |
|---|---|---|
| Sampled mirror | 10, 133 | 1 |
| TTL changes by one | 127, 18 | 0 |
| Move to two other taps | 20, 116, and 29 wrong `retransmissions` | 0 |
| Move to one tap | 24, 120, and 22 | 0 |
| Handover | 30; without timestamps 170 | 0 |
| Short upload in layers | 5, 15 | 0 |

The [manual](../docs/accuracy.md#taps-that-are-no-plain-series) has the bounds for other headers and clocks. On a tester's captures of Linux TCP, packets and retransmissions were exact with sampling, a move and spraying.

| Option that lost | Why |
|---|---|
| Open at every skip, and always correct | 30 tests failed, and trains took too few packets |
| No ledger at the handshake | 138 of 500 uploads in layers were wrong |
| Correct bare headers too | Right beside a sampled mirror, but wrong for loops, moves and sprayed lookalikes. A difference now makes the record `ambiguous` |
| Close a bare ledger as soon as the series is proved | 86 of 300 moves stayed wrong and unmarked, against 0 |
| Mark every difference of a bare ledger | It marked up to 16 records of the gate, in lossy series and under spraying, and failed it. Beside a sampled mirror it left 15 of 300 wrong, against 42 |

## Cost

`tracker load full,scale=0.001,duration=30s --shards 2`, in a release build, against the same commit with no ledger ever opened. Times are medians of three alternating runs on a busy machine.

| | Without | With |
|---|---|---|
| ns a packet | 134 (124 to 136) | 147 (146 to 154) |
| Memory counted | 27.2 MB | 30.8 MB |
| Deltas, bytes a packet | 2.78 | 2.92 |

This is about a tenth of the tracker's time, and nothing was tuned. Valgrind cannot run the example, so instructions were not counted.

## Merged frames, optimisers and a mirror's drops

- With frames merged at some taps of a series, 530 of 3,000 random uploads had a wrong count, and now none. Of 20,000, 1 has wrong bytes and 12 a wrong split of the loss, nearly all with bare headers and an early clock downstream.
  Not counting a frame's further parts as missed by the other vantages made 3,194 wrong in `packets`.
- Behind an optimiser that renumbers IP IDs, about half of 1,500 uploads with timestamps were wrong, and now none.
- Where the first mirror drops retransmissions, 3 of 60,000 uploads are wrong (seeds 25450, 27485, 58817), against 5 of 15,000.

## The census

**Problem.** The ledger still left wrong counts, and gave up on merged frames. Of 3,000 uploads beside a sampled mirror, 11 to 94 were wrong with IP IDs or timestamps. With bare headers
419 to 600 were wrong and 1,350 more `ambiguous`. The gate's merging tap made `packets` 3,477 too low. That looked like a fault of the clocks, since correcting them hid it. But it was in one
scenario alone, whose route moves: a tap that joins late awaits a copy of every earlier packet, so it takes all parts of a merged frame for copies.

**Choice.** Count what each vantage shows. That takes no matching, and gives three rules, all applied when the record is written:

| Rule | Gain by itself, in 3,000 uploads with clocks up to 120 ms apart |
|---|---|
| No count is below a vantage's own | Sampled mirror with IP IDs: 65 wrong to 48; bare: 600 to 376 |
| Beside samples, believe the ledger whatever the headers | 48 to 27; bare: 376 to 56, and none marked |
| Vantages whose bytes add up have shared the packets out | The gate's `packets`: 3,477 to 75. Linux TCP with a move or spraying behind a merging tap: 87 and 246 too low, to 0 |

A counter in each vantage would have cost 16 bytes and two additions in every series. Instead only the difference from a plain series is kept, which the fast path and trains never change.
For that the fast path no longer takes a packet that passes awaited copies.

The rest came from smaller faults, which the census made visible:

| Fault | Gain |
|---|---|
| A vantage that showed a new segment forgot that it awaited a later retransmission | 27 wrong to 3 |
| Duplicate ACKs with other SACK blocks passed for rewritten headers | Bare: 33 wrong to 14; taking the full tap's count once the ledger has closed, to 1 |
| The compact state knew a router's second side, but kept no vantage for it | TTL changes by one, bare: 190 wrong and 1,200 marked, to 0 and 31 |
| An optimiser's bare early ACK was timed against the server's | 1,139 of 1,500 uploads reversed, to 0. The handshake's order now stands |
| Its retransmission seemed to lack a cause, since the other tap had its early ACK | 16 of 1,500 to 0 |
| A segment behind a hole at a later tap passed for the first part of a smaller cut | A probed black hole on Linux: 817 losses for 806, to 806 |
| A merged retransmission with a short tail was counted in the MSS, which is rounded up to 100 | The gate's `lost between`: 8 to 0 |

| Option that lost | Why |
|---|---|
| Keep a ledger open longer if a vantage has joined late | It mended nothing, and trains took too few packets |
| Add up any vantages whose bytes fit | A tap behind a lossy link and one that the route had left: 88 packets for 58 |
| Clear the mark of a direction that is shown exactly twice, whatever the other shows | Bare moves with wrong clocks: 11 wrong to 79 |
| Keep awaiting every retransmission that another vantage has shown | With bare headers, a sound link was blamed |

**The maximum round trip.** Where a merging tap's clock was slow, 0.8.0 timed whole frames. Their ends wait longest, so its maximum was nearer the truth and its mean further.
Corrected clocks lost that, and failed the gate. Timing every flight's end would cost all connections time and change their mean. So only where the later tap merges, a sample that
has ended is kept for its frame's end, and raises the maximum alone. The gate's error went from 30,209 ms to 20,009, against 27,352 in 0.8.0.

## Stamps that swap neighbours

A tester, who is a model, let the middle of three taps stamp each packet up to 0.5 ms late. On Linux TCP a sound link then lost 81 segments, and as many packets counted twice.
A swapped original fills a hole, so it was listed as a retransmission, and its real retransmission at the first tap was matched with it. The middle tap's copy then seemed new.
Such originals are no longer listed. With the first tap's stamps swapped, 102 packets counted twice, because a tap that shows a newer packet stops waiting for older ones.
The census knows that it has stopped, so an older packet is now still a copy there. Both counts are 0. Taking every old packet at such a tap for a copy hid the retransmissions that a first mirror drops.

## Layers and moves without matching

**Problem.** On new captures the gate against 0.8.0 failed 17 cells, 7 of them for sprayed taps behind sprayed taps. The ledger's matching undercounted duplicate ACKs there, and long directions had no loss counts at all.
The tests of a move had only ever kept the TTLs. With other TTLs and bare headers, up to 288 of 1,000 uploads had a wrong count and no mark.

**Choice.** Both need no matching. The taps with one TTL show each packet once, so each TTL is analysed apart, as parallel taps are (`ledger/by_ttl.rs`). And two routes that no packet has both passed add up (`ledger/moved.rs`).

| Each by itself | Before | After |
|---|---|---|
| Layers: the gate's error in `packets`; in `retransmissions`; connections without a usable record | 112; 1,332; 20 | 26; 36; 4, and 0 once ledgers stayed open |
| Two routes: wrong of 1,000 uploads with bare headers and three more hops | 258, and 144 marked | 3, and none marked |
| The other direction shows a move that has had only retransmissions | 3 | 0 |

| Option that lost | Why |
|---|---|
| Tell a bridge from a layer by the vantages' own count | They had lost a third of the ACKs of a sprayed direction. Packets that two taps of one TTL both show are counted instead |
| Lend a new layer another tap's SYN | A slow clock then showed its own, and 44 of 1,000 had a packet too many |
| Let the layers overrule the links' loss after any move | A dead link lost its loss |
| Give `reordered` in long layered directions | It would pass two more cells of the gate. But a longer branch looks just like a held segment. 0.8.0 gave a figure only where a clock that was 250 ms off hid the layers from it |

The gate's other cells:

| Cell | Cause | Cure |
|---|---|---|
| Mean RTT in series, 3,452 → 4,676 ms | Uploads bound no clock from an ACK to the next segment. Of two equal choices the solver moved two clocks apart | It prefers moves that are alike |
| 19 null retransmissions behind a merging tap | A short segment passed for a smaller cut | Not after a full one that has just been resent |
| `reordered`, sprayed, 36 → 63 | A held segment that followed on from its tap's last passed for the old tap of a move | Null if that tap has skipped, and has kept pace within 1 ms: 38. Without the second condition it was 15, but 2% of the directions became null |
| `reordered`, late copies, 29 → 41 | The round trip was taken from the SYN's copy | From the SYN |
| Two `unwatched` records with seed 90210 | The gate's late copies outlasted a file's originals, which no capture does. So bytes seemed to be missing before its end | The gate cuts those copies off. Forgiving any gap near a file's end hid a true one |
| 53 false retransmissions with seed 31337 | A bare retransmission ended the wait for a late mirror's first copies | Not if the receiver waits for it |

## What is left

| Situation | What is known |
|---|---|
| A segment that is lost behind a merging first tap | It was only shown within a frame, so `packets` lacks it |
| Frames merged at one tap, behind an MTU black hole with probing | On Linux TCP, 49 of 60 such directions have null loss counts, although another tap shows the parts |
| A mirror that drops 1 packet in 30 | `packets` was one too high in about 1 of 100 uploads, before the census |
| A move to other taps, or sprayed layers | Up to 3 in 1,000 uploads have a wrong count, nearly all with clocks 120 ms apart. A SYN that is resent over another branch starts no layers |
| Sprayed uploads whose second tap's clock is 250 ms slow | Too few handshakes are sampled to bound it, so 9 of 24 mean RTTs were null. Timestamp echoes could bound it, but a coarse tick would move true clocks |
