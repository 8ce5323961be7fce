# The gate's cells that fail against 0.6.0

## Problem

Against 0.6.0, generated traffic with seeds 9101 to 9103 failed 5, 1 and 4 cells of the accuracy gate. That leaves out the column of `unwatched` records, a mark which 0.6.0 lacks.
A model read the packets of about 20 of the connections whose counts had become worse.

## Causes

| Cells | Cause | Outcome |
|---|---|---|
| Spurious and `lost_after_tap`, with late mirrors and a skew of 25 ms | [A needless retransmission counted as two](bugs/needless-retransmission-counted-twice.md), and [a SYN-ACK's late copy](bugs/late-copy-of-a-syn-ack-in-series.md) | Fixed. The errors of seed 9101 went from 323 to 290 and from 160 to 147, where 0.6.0 has 239 and 141 |
| Spurious, with late mirrors | With neither IP ID nor timestamp, a late copy counts as a retransmission, as it did in 0.6.0. It is now also found to be acknowledged | The headers allow both readings |
| Spurious, in all cases | A connection's first packet is a retransmission whose original preceded the capture, and draws a D-SACK. 0.6.0 believed any D-SACK | A duplicate that the network made looks the same |
| `lost_between_taps` | In each cell one or two directions are null, which counts as their whole loss. Four of the five that were read may have a sampled mirror, or a mirror's copy at their start. One may have a proxy | Left. The doubt can outlast its reason, since a tap that once skipped bytes stays suspect. But one of them did have 28 retransmissions for 26 in 0.6.0 |
| `retransmissions` with four pairs of addresses, and `bytes` with late mirrors | One null direction, and two directions that are off by a segment or two | Not read |

## Result

At d1418ba8 the three seeds fail 4, 1 and 3 cells. One of those is new: the first fix lists a repeat sooner, so that its copy at the next tap may be a sample, and one more direction without IP IDs and timestamps is null.
