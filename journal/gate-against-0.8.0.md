# The gate against 0.8.0, and the last wrong counts

**Problem.** The accuracy gate failed on new captures, and up to 2 of 300 records had a wrong count after a move or in sprayed layers, if the clocks were far apart and not yet corrected.

## Every run

Each set has 20 scenarios, made with `--rtt-ms 10 60 --loss 0.012` on a busy machine. A seed does not repeat exactly. The captures have 190 cells, and generated traffic 171 more.

| Seed | Build | Cells that fail |
|---|---|--:|
| 9911 | 6678324b | 8 |
| 9937 | 6678324b | 4 |
| 9911, tuned to | bd789c81 | 5 |
| 9937, tuned to | bd789c81 | 2 |
| 9983, new | bd789c81 | 7, and 4 of generated traffic |
| **9991, new** | 6b48f39c | **9, and 1 of generated traffic** |

With seed 9991, 6678324b was run on four of the five failing rows of captures. It fails the same cells there, and two more. Seed 9983 led to one cure, and only that row was run again.

| Cell | Cause | Outcome |
|---|---|---|
| Layers: `spurious`, `lost after` | D-SACKs were matched with one vantage's repeats, which are half of a layer's | Mended: 151 → 88 and 153 → 90 over two sets, for 74 and 118 in 0.8.0. What is left is mostly in directions where 0.8.0 had a null, which counts as no error |
| Layers: `null reordered` | Null even where the first layer kept the order | Mended: 940 → 744, for 784 |
| Layers: `newly null` | Sprayed taps passed for a move, so `lost_between_taps` was null | Mended: 107 directions → 4 |
| The same, in 4% of the directions of every set | 0.8.0 gave `reordered` where a clock that was 250 ms off hid the layers | **Stays.** On sprayed captures with true reordering, 18 such figures became null, and all 18 had been wrong |
| `lost between` behind a merging tap | A retry was due at a middle tap that had already shown it in a frame | Mended |
| A record lost with spraying and a move | Only the other direction showed that its taps were sprayed | Mended |
| Round trips of generated traffic, seed 9983 | Two slow answers one way and one back passed for a clock's step | Mended: an answer that comes too soon counts against a move |
| `retransmissions` behind a merging tap | One direction is null. With seed 9911 a merged retry had a short segment inside, which GRO does not make | Stays; not traced for seeds 9983 and 9991 |
| `bytes` behind a merging tap, seed 9911 | A bare retry came 0.4 ms after its original, as a mirror's copy would | Stays |
| Spraying: `reordered` | 0.8.0 had a null under a wrong clock, and the figure can miss a held segment | Stays |
| Spraying: mean RTT, seed 9983 | 24 uploads bound only one of two wrong clocks | Stays |
| Late copies, seed 9991 | One direction has 68 retransmissions for 13, and one 133 needless ones for none | [Mended](#bare-retransmissions-behind-a-late-mirror): 13, and 1 |
| `unclassified` under spraying; 0 to 4 more records that are unusable or `unwatched` | | Not traced |

To call the order sure where one branch always trails would pass `newly null`. It was not built: a segment that is held on the shorter branch then goes unseen.

## Bare retransmissions behind a late mirror

Both connections have neither IP IDs nor timestamps, and a round trip that is shorter than the copies' delay. So a retransmission comes before its original's copy, and looks like it.

| Cause | Cure |
|---|---|
| 68 for 13. A mirror is found at its first copy, and the packets before that are in no list. The first match in the list ended the wait for their copies, unless an ACK had asked for that segment. This tap sees no ACKs, so a retransmission ended it, and 55 copies were counted. 0.8.0 always waited 50 ms | A bare match ends the wait only if ACKs are seen, and it is the first listed packet, since copies keep their order |
| 133 for 0. The retransmissions lack their originals' PSH, so they were matched by their bytes, as merged frames are. A later copy was then counted in their place, after the ACK. 0.8.0 gives 133 too if one tap's clock is moved by 10 ms: a wrong clock had hidden it | A bare frame that was asked for, with the same bounds and other headers, is no copy |
| The same, where the headers are equal | After an early match of unacknowledged bytes, an ACK proves no repeat needless for the time of a copy. By itself, `spurious` of generated traffic fell from 355 to 317 |

The errors in the `LateMirror` rows, as 0.8.0, before and after. With seed 9991 all their cells now pass, and no other mirror's row has changed.

| Row | `retransmissions` | `spurious` | `lost after` | `unclassified` | Counts spoiled; mended |
|---|--:|--:|--:|--:|--:|
| Captures, seed 9991 | 696, 860, 584 | 2892, 2045, 1955 | 782, 424, 404 | 2291, 1636, 1638 | 2; 57 |
| Generated, seed 9991 | 1452, 1443, 1443 | 354, 355, 171 | 108, 98, 51 | 570 | 0; 24 |
| The same, with 25 ms of skew | 1497, 1467, 1467 | 232, 369, 186 | 111, 101, 60 | 583 | 1; 22 |
| Generated, seed 4242, without 0.8.0 | 1586 | 298, 186 | 136, 44 | 604, 605 | 3; 25 |

Two of the last row's three spoiled counts now equal what the same traffic gives without copies. The other spoiled counts were not traced, nor was the 1 that is left of 133.

The third cure first held for acknowledged bytes too, and turned 24 needless retransmissions of one connection into `unclassified`.
To take every early match for a retransmission was not built: a mirror whose delay falls would then add retransmissions.

**Open.** A retransmission with other bounds than its originals looks like their merged copies, so a later copy is still counted in its place.

## Moves and layers under far clocks

Of 3,000 scripted uploads for each scene and kind of headers:

| Cause | Wrong | Cure |
|---|--:|---|
| The new tap's retransmission seemed too soon after an original that another clock had timed | 13 | Only its headers can make it a copy |
| Sprayed taps that came late and had the last packet passed for a new route | 7 | Not if the other direction shows a sprayed layer |
| A retransmission before the SYN passed for a mirror's copy | 5 | A later timestamp refutes that. Else the record is `ambiguous` |
| A bare retransmission showed before its original, and counted twice | 3 | The loss counts are null |
| Four bare retransmissions on the new route looked like copies | 2 | `ambiguous`, if the other direction has moved |

Of 20,000, which include the seeds above, a move to a longer route with bare headers then had 5 with a wrong `retransmissions`. Long layers had 1 with an ACK too few, until a layer's bound held against the ledger too.
The other scenes had none. Far clocks mark up to 19 moves and 54 short uploads in layers.
