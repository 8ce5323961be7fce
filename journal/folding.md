# Folding

Folding was [removed after a review](review-of-speed-work.md). What this page says of it describes 2c2e303 and earlier commits.

## Problem
At ea96e91, 82 of `bench`'s 141 scaled ns were paid for each packet, at the tap, in the codec and in the inference, and a node
received 13 B a packet. Most packets only carry on from the one before. A throwaway prototype sent such a *stretch* as one merged
frame at its last segment's time. It was fast, but its error in `packets` rose 45-fold or more, and it lost a fifth of the RTTs.

So accuracy became a gate. Against the truth, no column's error may grow by more than a tenth (`packets`: or 1 in 10,000), and the
share of connections with a close RTT, minimum and mean, may not fall by over half a point. `crosstap-accuracy gate` checks that.

## Choice: the head stays whole
A stretch is its **first** segment, unchanged and at its own time, plus sums for its followers. Every rule that fits, times or
discovers copies goes by the first packet of a burst, so those rules need not know of stretches. The followers then pass as one merged
frame with a count. They are known a little early, which looks like a small clock offset, and the inference already bears 500 ms.
The last segment's time, as in 65e6a3d, would have needed longer lags everywhere, and times the ends of bursts, where delayed ACKs are.

The window is 250 ms whatever the batch. That costs 0.001 items a packet, since pauses end nearly all stretches first.

## Folded against lossless
22e3830, with `FOLDS` on and off, 2 s batches, `bench` with seeds 41 and 42 in turn on four cores of a shared EPYC. The generator took 41 to 43 s each time.

| | agents, ns | nodes, ns | M packets per CPU-s | wire B | commit B |
|---|--:|--:|--:|--:|--:|
| lossless | 77, 79 | 81, 80 | 6.3, 6.3 | 7.5 | 1.6 |
| **folded** | 42, 42 | 55, 55 | 10.3, 10.3 | 4.2 | 1.6 |

That is 1.63 times. It flatters folding somewhat, because the tap and the codec were rebuilt for few items.
`docs/accuracy.md` at 2c2e303 has each column's error both ways.

In that profile the fast path takes 8 scaled ns and the general path about 6, against 14.8 and 7.1 at ea96e91, and 17.4 and 11.0 at 0209a84.
One copy of the fast path for both sides, and passing a sweep's line where there are no holes, took `examples/cost.rs` from 18.3 to 15.9 ns.
Its profile is flat now. A tenth of the items take the general path: 32% repeats, 12% series that are not yet proved, 11% `ParallelRtt`,
and a tenth each a direction's first item and jumps.

## Other traffic
`experiments/folding/workloads.py` captures 40 connections of Linux TCP on loopback, without delay or a truth. `codec_speed 2000 1` gives:

| workload | items a packet | B a packet, lossless | folded |
|---|--:|--:|--:|
| uploads | 0.05 | 4.5 | 0.6 |
| small requests and answers, back to back | 0.07 | 9.2 | 1.5 |
| one segment each 10 ms | 0.13 | 6.0 | 2.0 |
| paced by the kernel, 300 kB/s | 0.19 | 5.6 | 2.7 |
| small requests at random, 20 ms apart on average | 0.78 | 9.6 | 9.3 |
| one segment each 50 ms | 1.00 | 6.5 | 6.5 |

Packets and retransmissions are equal both ways, and the median of the minimum RTT to 1 us. The median of the means differs by 0.2 ms
or less, but for the random requests: 8.0 ms whole and 6.2 folded. **Slow or irregular traffic gains nothing.**

## What the gate found
The figures are from the lab captures and two sets made for tuning, each at four clock offsets, unless they say otherwise.

| fault | whole → folded | cure | after |
|---|---|---|---|
| Behind a mirror, followers mixed copies and originals | `packets` 765 → 52,775 | Only a head beyond the window's highest numbers takes followers | 983 |
| The first echo of a flight hid in a stretch | generated: 0.30 points of minimum RTT | Cut where the echo leaps | 0.16 |
| Few samples, so slow start outweighed the queue | uploads' mean, error +39% | Read the queue from the last follower, and weigh a sample by the stretch's length | +6% |
| Sprayed ACKs hid their pairs | 2.5 points of minimum RTT | Pair the last follower too, and keep 4 heads whole after a second jump | 0.4 |
| Sprayed holes had no RTT to be judged by | retransmissions 3,597 → 3,977 | Use the time across parallel taps before it is final | 3,396 |
| Five matches took five stretches to prove a series | generated, 250 ms skew: bytes 53 k → 135 k | Count each follower as a match | 26 k |
| Late copies matched the wrong original | seeds 8301-3: retransmissions 4,834 → 5,350 | Stay closed after a row of old heads; quick duplicate ACKs do not lower `lateness` | 4,460 |
| ACKs overtook a folded run of retransmissions | seeds 8301-3: `unclassified` 1,184 → 1,311 | `EarlyRun` estimates the followers' times | 1,192 |

The last two rows were mended after seeds 8301 to 8303 had been scored, so the manual's table uses three later sets. The last row
was mended after those had been scored too: before it, their `unclassified` was up to 15% worse in series and after a route change.

## Wrong guesses
- **Copies of followers must come in exact order.** One stray match stalled the cursor, and the rest became retransmissions: 5,350 → 6,322.
- **Any gap up to twice the one before is no pause.** After a long silence that folded a whole round trip. The factor holds both ways now.

## Why 3 B a packet is missed
`full` has 0.26 items a packet, and 3 B would need 0.17. They are heads for these reasons:

| reason | items a packet |
|---|--:|
| a pause of over 25 ms | 0.148 |
| first in its batch, SYN, FIN or reset | 0.041 |
| loss, SACK and duplicate ACKs | 0.031 |
| a multiple of 65,536 | 0.016 |
| a shorter pause | 0.012 |
| the rest | 0.015 |

Folding across every pause within a window gives 0.20. It costs 1.3 points of minimum RTT and 3.4 of mean on generated traffic, and
4% more error in `lost_after_tap` on real captures. Going lower needs longer windows as well. So the pauses stay.

## Do the older rules still earn their place?
Each was turned off in turn, on the manual's captures and in `examples/cost.rs`, which takes 15.6 ns with all of them.

| without | ns | accuracy | kept |
|---|--:|---|---|
| `ParallelRtt` | 14.5 | Sprayed connections with a close minimum fall from 87% to 63% | yes |
| IP ID tail loss | 15.6 | Retransmissions' error 1,610 → 1,710 | yes |
| `AckEvidence` | 15.6 | `packets` 426 → 556 on captures, but 77 → 39 on generated traffic with 250 ms of skew | yes, as it is free. It is the first to go for simplicity |

## The last six cells
106d7f8 mended six cells that failed on the manual's inputs. Each cause was read off the connections whose records differ. All cures are in the inference, so the items are the same.

| cell | against a1aa08e | cause | cure | after |
|---|---|---|---|---|
| route change, `bytes` | 31,888 → 63,100 | Late originals ran into a retransmission that the new route had shown first. That overlap scored as a series, and their new bytes did not score against one | Followers with new bytes match only if their head did, and each that fills a hole counts against a series | 18,928 |
| late copies, `lost_between_taps`, two cells | 93 → 123; 157 → 191 | Without IDs or timestamps, a follower's copy matched its retransmission's entry by hash. The retransmission's own copy then counted | Try the older range first | 96; 165 |
| sprayed twice, `packets` | 63,811 → 72,583 | An ACK that a parallel tap had overtaken passed for a copy | The taps with one TTL are a *layer*, which awaits each copy once | 13,769 |
| sprayed twice, close minimum and mean | 83.8 → 82.7%; 70.7 → 69.5% | In a series only one tap was timed, and it saw half the packets | `ParallelRtt` times that tap's layer | 91.1%; 85.2% |

Layers need no stored state. They take four vantages, and a probe whose copy has another TTL, so bridged taps are not mistaken for one.
On the captures 8301 to 8303, which had no part in this, their `packets` go from 51,212 to 13,448.

What failed on the way:
- **No match for any followers whose head had none.** Generated traffic's error in `bytes` rose from 2 k to 1,115 k. Limited to followers with
  new bytes it was still 22 k: picked up midway, the trailing tap of a series looks just like late originals. So the rule needs a SYN.
- **The head rule without counting the fills** left the route change at 42,164.
- **The cure for `bytes` alone** raised `lost_before_tap` from 2,679 to 2,740, since the followers' new bytes then counted as retransmitted.
  Leaving out those that fill a hole in their own tap's order gives 2,669.
- **Layers from three vantages on, without the probe,** gave 93.8% close minima. But ordinary bridged taps would have left the fast path.

## The three cells after those (304110f)
They failed against the inference of whole packets as it was then, which 106d7f8 had improved too.

| cell | whole → folded | cause | cure | after |
|---|---|---|---|---|
| seed 5150, late copies, `lost_between_taps` | 35 → 85 | A few packets waited in vain for copies, and expired together at the next flight. Each lowered `lateness`, which bare headers cannot raise from zero | All that expire together lower it by one | 34 → 36 |
| seed 5150, `packets=60`, close mean | 45.69 → 45.13% | A head's answer has often waited for the second segment, and the hidden samples repeated that wait | They leave one gap of a burst out, and their number is rounded down | 45.40% |
| sprayed twice, `packets` (tuning sets) | 5,733 → 8,028 | Followers are known early, so the other tap of their layer seemed to show copies | Layers no longer share what they await. The record says that each layer showed a packet at most once | 200 → 212 |

The last cure also took the error in those connections' `bytes` from 3,505,002 to 1,428, and a test out of the general path.

What failed on the way:
- **Sharing without waiting for evidence of spraying** gave 3,211 → 4,578, and 425,530 for ordinary taps in series, some of which have one TTL.
- **Evidence from every layer** gave 383 → 538. The layer that comes first is often still taken for parallel, and knows no holes.
- **No sample from a delayed ACK at a flight's end** helped whole packets more than folded ones: 46.13 → 45.46%.
- **No weighing** gave 45.42%, but the uploads' mean was 9% worse, of the 10% allowed.
- **Leaving a gap out of every hidden sample** put a paced sender's mean 3.5 ms too low, which a test caught. So it takes a gap of 3 ms or less.

`AckEvidence` had asked whether a head was one at every tap, and read the windows' grid for that. So a record of whole packets depended on the time of day, which seeds 1150 and 1870 of
`no_record_depends_on_where_the_lines_fall` showed. Without the question no cell of the gate got worse by more than 1, so it is gone. Ignoring a mismatch among followers in its place doubled the error in `packets`.

The gate now scores two more columns, and folding passes in both. Spurious retransmissions are held against the retransmissions less the losses. No kernel reports a longest RTT, so `peaks.rs` times
every segment of the unaltered feeds. Holding it against the path's RTT would have rewarded missing a peak.

The captures 6101 to 6103 were made afterwards, and failed one cell: `bytes` behind a leaky tap, 111,409 → 168,200. One stretch had 41 copies and one segment that the leading tap had missed, and passed
for late originals. That now takes a quarter of new bytes, and the cell is 108,832.

Five of the generated seeds 6201 to 6206 then failed a cell or more. Three causes were found:

| cell | whole → folded | cause | cure | after |
|---|---|---|---|---|
| 250 ms of skew, `gap_bytes` | 27,176 → 74,975 | Only a negative side showed that the last ACKs had outrun their data, and folded there was no sample | Midway and between two taps, an untimed side may be negative. With handshakes too, that hid real gaps: 138,664 → 181,004 on captures | 26,564 → 16,568 |
| late copies, `unclassified` | 535 → 648 | Midway and with random IP IDs, a mirror was found only by chance | An ID that is far off says as little as none | 535 → 534 |
| late copies, `lost_between_taps` | 24 → 41 | The ends of a stretch with random IDs seemed to count up, so half of its copies seemed to be newer | Only an ID a little ahead is newer | 24 → 35, which still fails |

Of the next six seeds, two fail.

## Longer stretches, again
`experiments/folding/longer-stretches.patch` has five ways to fewer items. Each fails the gate, so the rule stays.

| also folds | items: captures; `full` | worst cells |
|---|---|---|
| nothing more | 0.313; 0.242 | |
| across any pause | 0.272; 0.194 | generated: 1.5 points of minimum RTT, 2.3 of mean, and 24% more error in the maximum |
| the same, from a window's third head on | 0.280; 0.229 | generated: 0.6 points of minimum, 10% in the maximum |
| the same, in every other 64 KiB of both streams | 0.293; 0.218 | generated: 1.6 points of mean, 11% in the maximum |
| across uneven gaps of up to 8 ms | 0.288; 0.239 | sprayed: 0.8 points of minimum |
| across any gap of up to 25 ms | 0.279; 0.233 | sprayed: 1.1 points of minimum; generated: 0.9 |

## Partial records in `bench`
A few in 13 million are `ambiguous`, and folding has no part in that. Of 67 million generated port pairs three had such a record, the same whole and folded. Each is one pure ACK of an older connection, seen within
the clocks' lag of a new SYN on its ports, with numbers close to the SYN's. That is just what a challenge ACK looks like, so the mark is right. The new connection's record stays whole.

## Still open
Where a column's error is tiny, one connection can fail its cell. The manual lists those that are known.
- **Late copies without IDs or timestamps, on a short path with loss.** Only their order tells copies from retransmissions, and one stray match blocks the followers' entry behind it.
- **A mirror that is not there.** One false pair, probably a SYN-ACK that was resent twice at once, starts the list. A quick retransmission then matches followers by range.
  Demanding order there too cured it, and put 2.9 M wrong bytes behind leaky mirrors.
- **The close mean on generated traffic** still falls by 0.3 points on average, so about one seed in six fails there.
- With clocks 250 ms apart, a cell of `bytes` or of spurious retransmissions fails now and then. Those were not traced.
