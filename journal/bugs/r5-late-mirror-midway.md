# R5: a late mirror was missed in a connection that is picked up midway

## How it showed
Generated traffic behind a mirror with copies up to 49 ms late had an error of 55,217 in `packets`, against 14 without the mirror. At 0209a84 it was 318,725.
Whole directions were doubled, in whole records.

## Causes and fixes
Without a handshake, a late mirror is found by the copy of the direction's first packet. Sorting the errors by direction showed why that copy was not believed.

| cause | fix |
|---|---|
| Any reordering or filled hole made it pass for an overtaken original. | That guard is gone. It protected one segment, at the risk of all the others. |
| In series, the direction's first ACK was not its only sighting. | Copies at other taps do not count against that. |
| An older segment or a keep-alive had moved the stream's start. | In a connection's first 50 ms, any repeat with old headers will do. |
| The first ACKs had SACK blocks, and the fast path took their copies. | Those go the general way, where an old timestamp or IP ID shows them, or a D-SACK that comes twice. |
| Nothing told the copy from a retransmission that was asked for, or it was dropped. | Once 32 segments and three quarters of the bytes have come twice, with no newer headers, the mirror is believed. The record has `overflow`. |
| A direction of bare ACKs has no bytes to show twice. | An ACK behind the highest raises a suspicion, and the packet before it is remembered for 50 ms. If that very packet comes again, the mirror is believed. The record has `overflow`. |

The error is now about 1,700, and four records in 16,000 are partial. One of those is due to the last rule, and was whole and wrong before it.

## Wrong guesses
- The cure was thought to need a memory of several packets. It needs no new state.
- Old timestamps at a tap that trails another prove nothing. Believing them there took the error in `packets` on a leaky series from 32 to 173.
- Bytes before the stream's start passed for seen, so an overtaken segment there became a copy. The rule for handovers had had that fault since 2c2e303.
- Three quarters of the bytes also come twice when a lost flight is resent after a timeout. Without counting IP IDs or timestamps, 100 such retransmissions were 75, with `overflow`.
  The repeat must now follow new data, or be of bytes that are acknowledged. Test: `bursts::a_flight_that_is_resent_midway_…`.

## Cost
One more comparison in the fast path, not timed. An ACK that is reordered among a `midstream` direction's first can pass for a copy, and with it the duplicate ACKs of the next 50 ms.
So can duplicate ACKs there from a sender whose timestamps tick every 4 or 10 ms. In the gate's cases without mirrors, one count of packets went wrong.

A suspicion is stored as a mirror's list with a multiplicity of zero, so the format is unchanged. A `midstream` direction at one tap leaves the fast path at its first overtaken ACK, and takes about 250 bytes more.

## What is left
If each copy of an ACK comes before the next ACK, and there are no IP IDs, it looks just like a duplicate ACK. Taking counted copies back instead of marking the record was turned down for the same reason: their number is not known.

## Tests
`bursts::a_late_mirror_…` and `bursts::an_overtaken_segment_…` in `crates/tcp`.
