# Sequence numbers that a middlebox shifts

## Problem
A SYN proxy answers with a cookie, opens its own connection to the server with the client's ISN, and from then on adds an
offset to the server's numbers. A firewall that randomises ISNs does the same without a second handshake. With taps on both
sides, ea96e91 saw one connection whose server jumped back and forth by the offset. It reported gigabytes of gaps, doubled
bytes and false loss, in unmarked records. Made-up captures of situations from public bug reports showed it. No real proxy
was captured, then or since.

## Options
| option | for | against |
|---|---|---|
| a record for each side, as for a NAT | no new state | The endpoints and the client's ISN, which identify a record, are the same. With each direction tapped on its own side, neither record has both. |
| mark the record | simple | Every record at such a site would be partial, and its numbers useless. |
| an offset in each [lane](telling-copies.md) | little code | All connections at several taps pay for it, and with one tap for each direction there are no lanes. |
| **translate in front of the ordinary state** (ab74d87) | Other connections do not grow, and no other rule knows of offsets. | Such a connection is boxed, and never takes the fast path. |

Only the last was built. The comparison is reasoned, not measured.

## Choice
`crates/tcp/src/middlebox` wraps a connection once it shows a second numbering: a SYN-ACK with another ISN for the same SYN,
or a first ACK that continues the client's SYN and acknowledges something far off. Each segment is translated into the
numbering that was seen first. It goes by the nearest numbering, or by its tap and TTL where two are too close to tell.
A repeated SYN that draws two cookies is the same situation, and needs no rule of its own.

What the headers cannot tell stays unknown:
- **Without both SYN-ACKs the offset is assumed**: the client's first ACK is taken to be of the SYN alone. The handshake is
  then `inferred`, and gaps and spurious retransmissions are null unless the acknowledgements end where the stream does.
- **A proxy's handshake times nothing**, because it covers only a part of the path.
- **Picked up midway, nothing gives the offset.** Each side has a record, and one that may lack packets is `ambiguous`.
- **With the client's numbers shifted too**, nothing ties the two sides together, and each has its own record.
- **A shift of under 16 MiB** with one SYN-ACK has the headers of a capture gap, and can count as one.

Some firewalls shift acknowledgements and leave SACK blocks alone. A block that lands below its acknowledgement looks like a
D-SACK, which made real loss spurious. A block from before the SYN, or further back than any flight, cannot be one. After
one such block, no D-SACK of that side is believed.

## Checks
`crates/tcp/tests/tcp/middleboxes.rs` runs a download through seven placings of the taps, five shifts and three clock
offsets, and through 1,500 random ones in which the taps miss 15% of the packets.

## What went wrong on the way
- A number that was far off was accepted as a jump in any connection whose SYN had been seen. But if a further tap misses the
  handshake, its segments come in a numbering that nothing has announced. A far number now needs a lane that has shown
  acknowledgements, a pause, or a handshake step that gives the offset (094ad6e). The random test above came with that change.
- An offset counted as assumed only if some SYN-ACK had been seen. With none, the two taps' first ACKs are taken to be the same
  packet. At seed 4355 one tap had missed the first ones, so the other's ACKs were translated 1,000 bytes too high and ran
  past the stream's end: a false gap in a whole record. Now any second numbering is assumed until one has both a SYN-ACK and an
  ACK. Of 100,000 seeds, 16 failed before and none after.
- Still wrong, but marked: a tap with an early clock misses the handshake and the first ACK, and another shows the SYN-ACK and the
  data too. The offset is then off by what that tap's first ACK covered, and a download of 10,000 bytes counted up to 16,000.
