# Doubtful repeats: null where a repeat may be a copy or a proxy's

## Problem

[Three kinds of wrong, unmarked counts were left](last-misreadings.md#what-is-left): handovers, sampled mirrors, and proxies whose receiver no tap shows.
Each rule that took more repeats for copies had lost real retransmissions. So this change decides nothing new. It notes the doubt.

## Result

The uploads are those of `crates/tcp/tests/tcp/misreadings.rs`, with 20,000 seeds for each kind in place of 1,500. They have clock offsets of up to 120 ms,
and all four mixes of IP IDs and timestamps, but for handovers with neither. The last segment is never lost or sampled. Handovers pass one tap, split taps and taps in series. The rules were developed on similar uploads.

| Kind | Column | Right, null, wrong at 019a842e | Now |
|---|---|---|---|
| Handover | `retransmissions` | 10,459, 0, 9,541 | 10,637, 9,347, 2 |
| Sampled mirror | `retransmissions` | 19,728, 0, 271 | 19,552, 432, 14 |
| Proxy, in 13,840 uploads | `lost_between_taps` | 3,113, 2,805, 7,922 | 3,113, 10,727, 0 |
| No proxy, in 6,160 uploads | `lost_between_taps` | all right | all right |

The few that are missing from a sum have a count that is too high by no more than their `unclassified`. `packets` and `bytes` still include the doubtful copies.

| Gate against 0.6.0, with `--complete` | Cells that fail | Most directions that became null |
|---|--:|--:|
| The lab captures and generated traffic, seed 7101 | none | 0.11% |
| New captures, seeds 19771 to 19773, by which rules were chosen | none | 0.26% |
| New captures, seeds 9781 to 9783, first scored when all changes were made | 2 of 190 | 0.27% |

Both cells are of sprayed layers: marks rise from 0 to 3, and the error in `unclassified` from 11 to 14. They were not traced. This change sets no mark.
The captures were made at load averages of up to 150 on 32 cores. All 246 cases of capture files pass.

The larger state moved the simulator's timing, so that seed 0 of the site cut on half-full links was just in time. Seeds 1 to 5 still have 85 to 558 late records, and that expected failure now asks five seeds.

## The rules

The last column is from earlier builds with a switch for each rule, on about 9,000 handovers or 4,000 sampled uploads.

| Rule | Wrong without it alone |
|---|---|
| A repeat is doubtful if it has its original's IP ID, or its timestamp shows a hold of 9 ms. So are the repeats that follow on from it | nearly all the handovers that are null |
| The latest packet over again, after more than 50 ms, has its original's ID | 59 |
| An old ID is doubted even if the receiver awaits the segment | 25 |
| Of a recovery, only the next segment of a run is excused | 24 |
| A segment that was asked for is excused only if new data has followed the request | 11 |
| A copy that follows on from a stray copy is a stray, and shows no mirror | 15 |
| A bare packet that one match took for a copy is doubtful | 22 |
| An overlap that was never taken back is doubtful, unless the route may have moved | 13 |
| A resent segment that raises the count at taps in series is doubtful, if one of them lacks a fifth of the bytes | not measured apart |
| A sender that repeats selectively has lost no tail, so its link must show a hole. And the tap with more holes cannot be upstream of one with repeats | not measured apart |

The state gains three numbers, which only a direction with a doubt or with large counts stores, and two bits that were free. The fast path and the trains are unchanged.

## What failed

The gate counts a null as an error of the whole true count, so one busy direction can fail a cell.

| Tried | Cost |
|---|---|
| Null once 1 in 100 retransmissions is doubtful | The error in `retransmissions` under spraying grew from 233 to 293 |
| Null for any sampled mirror with early repeats or filled holes | 5% of sampled uploads that had been right became null |
| Doubt each resent segment that raises the count in series, sampled or not | That error behind a lossy mirror grew from 138 to 863 |
| Doubt an old timestamp on resent bytes at parallel taps | It mended 1 sampled upload of 4,000. That error after a route change grew from 104 to 116 |
| Doubt every repeat with an old timestamp, or every one that was asked for | Overtaken retransmissions and those behind a slow link became null, which three tests forbid |
| Take only 200 ms of silence for a timeout | A server in `zeek-pppoe-over-qinq` retransmits with its old IDs after 181 ms, and its 13 retransmissions became null |
| Suspect a proxy although the second tap has repeats too | The error in `lost_between_taps` of generated traffic grew from 6 to 37 |
| The same, unless both taps have shown a selective repeat | On new captures it grew from 7 to 23, through one direction |
| Compare the taps' holes in one sum | A segment that was reordered at only one tap hid a real hole, and 11 losses left their link |

## What headers cannot decide

Each has a test in `crates/tcp/tests/tcp/routes.rs`, which builds both stories and asserts that the taps show the same packets. The record gives the likelier one.

| Given as | Or it was |
|---|---|
| The last segment's repeat was lost on a link | A proxy that raises the TTL repeated it, and the taps are the other way round |
| Segments with neither IP ID nor timestamp were retransmitted | A cell held them for a round trip, and forwarded them |
| Such a last segment was retransmitted on another route | A sampled mirror showed it, with another clock offset |

Null would be true for these too. But most loss in short exchanges is of last segments, so it would take that loss out of the reports.

## What is left

These were [taken up later](samples-proxies-and-the-gate.md).

| Situation | Why |
|---|---|
| A proxy, if a repeat by the sender passes both taps | The counts are those of loss behind both taps, with lost last segments on the link. Two rules for it failed, as above |
| The wrong sampled uploads | The mirror is found to be in series late or never, so its stream has too few holes to show the sampling |
| The wrong handovers | In both that were read, the taps are in series with clocks apart. In one, a copy passed for a mirror's. In the other, the trailing tap counted the leader's retransmissions again |
