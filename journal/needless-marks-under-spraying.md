# Needless marks under spraying, and retransmissions that passed for copies

## Problem

On new captures of Linux TCP the accuracy gate against 0.6.0 failed three cells: the error in `bytes` grew by 13%, and more sprayed records were `ambiguous`.
Those captures were gone, and a seed does not repeat. So sets of three runs were made anew, with the manual's settings, and each differing connection was traced.
The machine's load was about 100 on 32 cores, so their relays stalled for up to a second. That spoils their RTTs, and gives more timeouts than usual.

| Set | Seeds | Cells that failed when it was first scored |
|---|---|---|
| 1 | 9711, 9712, 9703 | before any change: the marks in all three cases that were scored. `bytes` grew by 3% |
| 2 | 9721 to 9723 | after the changes for set 1: five, from three connections |
| 3 | 9731 to 9733 | after those for set 2: three, from four connections |
| 4 | 9741 to 9743 | after those for set 3: seven: four of marks, `bytes` behind a mirror (69,561 → 76,761), and `unclassified` and `packets` behind layers |

Sets 1 and 3 passed the whole gate after their own changes. Set 2 had one cell left, which a later change mended. So tracing does not converge: most of these cells have a baseline under ten,
and allow no further connection. Of set 4 only two cells were traced, which the change for SYNs had spoiled. [Three more sets](last-misreadings.md) followed.

## What was wrong

"Marks" are connections without one usable record, summed over four clock offsets. The first two rows were measured together, as were the next two.

| Rule | What met it | Change | 0.6.0, before, after |
|---|---|---|---|
| A late copy of another tap's last packet contradicts the clocks | A bare retransmission or keep-alive at another tap | A bare packet counts only in a firm series, where its tap carries on from its own last byte, and unless the receiver asks for it | marks, sprayed, set 1: 4, 35, 4; in layers, set 3: 0, 7, 0 |
| A repeated SYN soon after any packet proves a series | A retry a second later, at a tap whose clock trails | It is only a match, unless it is soon after the start, has another TTL, or is another tap's latest packet | `bytes`, sprayed, set 1: 371,141, 366,963, 326,132 |
| A probe at two taps with one TTL shows a bridge | A duplicate ACK at the other tap of a layer | Where every tap sees only a part, a bridge takes four taps with one TTL | marks in layers, set 1: 0, 38, 6 |
| A repeat in a tap's own gap was held up, and a hole that is filled after its ACK is no loss | In a layer those are the neighbour's share | Neither holds in a layer | `unclassified` in layers, all sets: 41, 51, 41 |
| Layers with a mirror cannot be counted | One quick repeat, taken for a mirror's first copy | The filter counts its copies, and needs one sighting in 16 | marks in layers, sets 1 and 2: 0, 6, 0 |
| Nothing asked for a repeat near the front | A recovery whose requests a late clock shows afterwards | Not while a retransmission is unacknowledged | one segment of set 1 |
| A repeat after a silence of 9 ms has an old timestamp | The next of a run of retransmissions, held in a queue | Not with the newest timestamp, once the sender has retransmitted | `bytes`, set 1: 110,268, 111,732, 97,452 |
| A tap that carries on in sequence sees everything | A sprayed tap that gets pairs, after one chance match | It must lack no bytes either | `bytes`, set 1: 110,268, 97,452, 94,572 |
| An ACK long before its data contradicts the clocks | The tap missed the original, and showed the retransmission | The time between their timestamps is taken off | marks, leaky series, set 1: 0, 1, 0 |

## What failed

| Tried | Result |
|---|---|
| A free RTT sample means a recovery, for old timestamps too | It is also free once all is acknowledged: 36 scripted duplicates counted as retransmissions |
| Tell a false mirror by the packets that the layers do not explain | Duplicate ACKs pass for copies there too: 6 marks stayed |
| The same by bytes | It passed set 1. In set 2 a repeated SYN-ACK, which has none, was the false mirror |
| No late SYN proves a series, whatever its TTL | Layers whose clocks differ went unproved, and their ACKs counted twice: the error in `packets` of set 4 rose from 67 to 522. It is now 85 |
| Clear a vantage's `mirrored` bit whenever a copy fails to come | A test of the list's bound failed, and 2 marks stayed |

## Cost

A wrong clock is no longer found by bare packets at taps that are not firmly in series. Two segments of set 1 still pass for copies, where a noisy handshake hid a clock's offset of 25 ms.
All changes are in the general path, the record's making, or a branch for contradicted clocks. The machine was too busy to time them.
