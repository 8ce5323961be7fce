# Proxies, handovers, sampled mirrors and sprayed taps: what could be mended

## Problem

Five kinds of wrong, unmarked counts were known and had no test. And the accuracy gate against 0.6.0 had [failed on every new set of captures](needless-marks-under-spraying.md).

Each kind was measured on random uploads like those of `crates/tcp/tests/tcp/transfer.rs`, with clock offsets of up to 120 ms. Those show what a rule gains.
The gate, with the build before the rule as its baseline, shows what it costs on Linux TCP. Three sets of three runs were made, at load averages of 20 to 110 on 32 cores.

| Seeds | Cells that failed against 0.6.0, of 190, before | at 007e2fb8 |
|---|---|---|
| 9751 to 9753 | `bytes` after a route change: 168,779 → 219,759 | none |
| 9761 to 9763 | `unclassified` behind sprayed layers: 1 → 5 | none |
| 9771 to 9773, first scored when all changes were made | only the sprayed case was scored, and passed | marks under spraying: 5 → 6 |

The error in `bytes` behind a mirror had grown by 10.4% in an earlier set, which is gone. In these it changes by 0, 0.8 and −17%.

The new mark for layers causes the last failure. The error in `packets` falls by 76 with these changes, so the marked record was probably wrong. The mark stays, and so does the gate's limit.

## What changed

| Situation | Rule | Wrong before and after |
|---|---|---|
| A proxy raises the TTL and retransmits, and no round trip orders its taps | The receiver has reported a hole, but the tap that seems downstream shows neither a hole nor a repeat. Loss between the taps is then null | 1,268 and 13 of 2,166. None of 2,680 uploads with real loss between the taps became null |
| A handover in IPv6, after a loss that has been repaired | An old timestamp is excused only while a recovery may be under way, and no longer for good | 464 and 12 of 994 |
| A short connection behind sprayed layers with one TTL | It is `ambiguous` if four such taps are proved to be in series, and about half the sightings are copies | 475 and 16 of 951, with 860 marked |
| Retransmissions at sprayed taps that pass for reordering | Their originals are awaited too | 18 and 0 of 90 scripts. In the second set's sprayed case, the error in `bytes` fell from 830,467 to 748,707 |
| A recovery goes on at a new route's tap, whose clock is early | IP IDs beyond all that the other taps showed stand in for the ACKs that slow start needs | The first set's failed cell fell to 106,119 |
| A retransmission fills a neighbour's share at the tap that times a layer | It is exempt from the rule for holes that are filled after their ACK, as at the other taps | The second set's failed cell fell to 1 |

The mark for layers also meets a short connection that moves from one pair of taps to another, all with one TTL. Of 2,000 such, 228 are marked, and 187 of those had a wrong `packets`.

`crates/tcp/src` gains about 60 lines and no state. The fast path is unchanged.

## What failed

The letters are those of [the patch](experiments/last-misreadings.patch).

| Tried | Gain | Cost |
|---|---|---|
| On a path that has reordered, believe an old IP ID unless the receiver is asking (`j`) | Wrong handovers on such paths fall from 1,080 to 574 of 1,483 | Overtaken retransmissions pass for copies. The error in `bytes` of the first set grows by 11% |
| The same, only if the clocks agree and it is not the last segment (`i`) | to 736 | In series that error grows by 14% |
| The same for an old timestamp (`t`) | to 751 | Behind late mirrors in generated traffic it becomes 12% more than 0.6.0's |
| Take four taps for layers however few bytes each lacks (`l`) | 475 to 403 wrong | Behind layers with a router, 14% of all directions become null |
| Mark any four taps in series with one TTL and too few copies (`n`) | to 4 | 1,777 of the 2,000 moved routes are marked, and marks under spraying rise from 12 to 23 |
| Never match a segment whose IP ID is ahead (`r`) | The route change's cell falls to 170,239 | `bytes` fails the gate in two kinds of generated traffic |
| Take back every match at a sampled mirror, not only those in sequence (not in the patch) | None: 134 of 4,000 stay wrong | |

## What is left

The first five were [taken up later](doubtful-repeats.md).

| Situation | Wrong | Why |
|---|---|---|
| The proxy, if no tap shows the receiver's SACKs | 383 of 514 | Both taps' counts are those of last segments that were lost on a link the other way round. Telling them apart needs state for each repeat, which was not built |
| A handover on a path that has reordered | 1,080 of 1,483 | Its packets look like overtaken retransmissions, as the three failed rules show |
| A handover during a recovery | 657 of 2,981 uploads with up to 3% loss | A segment that was asked for may have queued. With both IP IDs and timestamps, 6% are wrong |
| A sampled mirror | 134 of 4,000, by 216 retransmissions in all | In the cases that were read, most had few samples, or clocks over a round trip apart. One bare sample has the headers of a retransmission on another route |
| A handover with IP IDs and no timestamps, without any loss | 42 of 472 | Not traced |
| A short connection behind layers with a router between them | `retransmissions` in 177 of 1,037, nearly all by one | Only `l` was tried, and left 154 |

## Outside checks

All 246 cases of capture files pass before and after. Of the 81 scripts that first showed the bugs of 0209a84, 79 passed before these changes, at a load average of about 100.
The other two pass as copies with [the explicit step that they need](fault-test-results.md).
