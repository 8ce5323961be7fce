# One connection's state

## Problem
40 M established connections may cost 400 B each, table included, and 139 M half-open ones 64 B. Every changed
connection is encoded every 2 s. Most packets are the next segment or ACK, and must cost about 15 ns.

## Half-open: two state machines that must agree
Records may not depend on whether the tracker held a handshake in the compact form. Making the compact form exact would
need each direction's time, TTLs and prints, which came to about 37 B before a third tap. So a `Connection` that begins
like a `HalfOpen` *is* one until a packet does not fit, and promotion only wraps it. The two agree by construction, and
the compact form is free to forget. It expands by playing packets like the ones it saw into the full state. In generated
traffic with 20% of directions at several taps, 15,004 handshakes without data stayed compact and 3 did not.

## Where the counts live
| layout | fixed | established connection at full load, table included |
|---|--:|--:|
| counts in a box, holes in a second one | 208 B | 420 B |
| **small counts in place, one box while there are holes** | 224 B | about 360 B |

The guess was that loss is rare enough to box. At 1% loss and 300 packets most connections have some, once for the
direction and once more for each lane, and the boxes were also 11% of the owner's time in cache misses.

## The short cut
`cargo run --release -p crosstap-tcp --example cost`, least CPU time of seven runs on a machine with every core busy. The
figures include reading the segments from memory, and every packet that is not ordinary.

| step | one tap, ns a packet | several taps |
|---|--:|--:|
| in-order data and advancing ACKs only; a print of three multiplications | 23.5 | 55.0 |
| duplicate and SACK-carrying ACKs too; copies while there are holes; one multiplication | 20.1 | 34.3 |
| a call that takes the two directions by reference | 17.8 | 31.9 |
| loops over two or three lanes unrolled | 17.2 | 30.1 |

Inlining was a loss: the compiler chose between the two directions again for every field. Encoding takes 91 ns and 125 B
for long connections, with integers whose first byte gives their length, so that there is no branch for each byte.
`HalfOpen::record` takes 48 ns.

## Inference choices
- **An ACK may come first.** Each direction has one probe, which holds either the segment or its early ACK. The notes'
  probe only waited for ACKs, and would have had no sample for a direction whose ACKs are on an early clock.
- **A failed handshake claims no loss.** Otherwise the clean lab scenario has 102 lost segments, and at a carrier, where
  nine SYNs in ten carry no data, scans would fill the loss report.
- **A jump of more than 16 MiB needs a second segment.** One corrupt header would otherwise make all that follows a hole fill.
- **The hole list is searched by hand.** With wild sequence numbers it can be out of order, and the standard library's search
  then answered by how the deque lay in memory, which differs after a restore. A random test found it.
- **Fit is measured from each lane**, and a first ACK from the SYN-ACK. Measured from the stream's edge, a packet 250 ms behind
  went to a predecessor with a nearby ISN, and all later ones followed it.
- **A SYN that is stamped after its connection's data** joins it from at most 64 KiB and 5 ms behind at a tap that has shown the
  connection, and 1 MiB at another. With 1 MiB everywhere, SYNs behind a NAT joined their predecessors by chance; with 64 KiB
  everywhere, a route change onto an early clock split connections.
- **Not built:** inferring tail losses from pauses. It could find at most 31 of the lab's 2,772 retransmissions, and an
  application's pause looks the same. IP IDs find some of them: see [fresh-captures.md](fresh-captures.md).

## How retransmission and reordering are told apart, at 2a82eec

A segment whose bytes were seen before is a retransmission, unless its timestamp or IP ID shows that it is the original,
which its retransmission overtook. One that fills a hole is judged by the first of these that applies:

1. Its TCP timestamp: newer than that of the segment that opened the hole means resent, older means reordered.
2. Its IP ID, if the sender counts them up.
3. The hole's age: under 3/4 of the shortest round trip means reordered, and so does 1 to 9 ms with the opener's own
   timestamp. More means resent, but under 9 ms on a path that has reordered it is `unclassified`.
4. With no round trip known: under 3 ms means reordered, over 200 ms resent, and anything between `unclassified`.

A segment that comes in sequence is a retransmission if a lost tail went before it. That takes all of: IP IDs that have
counted up by one and now skip at most four, a TTL of at most 64, nothing new acknowledged, and a silence of between 1.5
round trips and 2 s. It also takes a SYN like Linux's, since other stacks share one counter between connections.
Without that the segment is `unclassified`.

## Taps numbered from 1,024
The compact form had 10 bits for each of its six taps, and a handshake at any later tap took the full state, five times the memory.
Numbers are never reused, so a cluster of 1,000 taps gets there by replacing some. Exactly one bit of the 288 was free.

| option | why not |
|---|---|
| Wider numbers in the same 30 bits: two taps, and no header hash | Records would depend on the taps' numbers, and three taps in series would still take the full state. |
| A dictionary of taps in each shard | It must be stored, it fills up, and the compact form would no longer stand alone. |
| **Five more bits for each tap** (81f7d5b) | Chosen. Every half-open entry grew from 50 to 54 B, and from 63 to 69 B resident, which is past the 64 B that were once its limit. |
