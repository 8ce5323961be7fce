# Counting fragments

## Problem
Only a datagram's first fragment has ports, and only its last gives the length. Frames are cut to a snap length, come in
any order, may be mirrored twice, and each must be booked at once as a packet or a skip.

## Options
| option | fault |
|---|---|
| count the first fragment with its own length | `pcpp-frag_http_req` loses bytes, and the rest would show as a capture gap |
| full reassembly | impossible under a snap length; up to 64 KiB a datagram |
| **keep the first 256 bytes and the length** | a lost middle fragment goes unnoticed |

These were reasoned, and only the last was built. It counts first and last fragments separately, and each pair is one
sighting, so mirror copies come out right in any interleaving. Tracking every byte range would notice a lost middle
fragment, but would need a count for each range to handle copies. The cost of not doing so is that such a loss before the
tap reads as a loss after it.

Carriers' fragments are mostly GTP-U packets just over the MTU. Their first fragment holds the inner length, so it is
parsed at once and they need no state. The table is two generations of a hash map, swapped by time or size. Unlike a
fixed array indexed by a keyed hash, what it forgets does not depend on a seed, so files batch deterministically.

## The rules, at 2a82eec

A fragmented datagram counts once, with its full length, when its TCP header and its last fragment have
been seen, in any order. A fragmented tunnel packet needs only the fragments that hold the inner headers. A mirror copy
of the fragments is one more sighting. A missing middle fragment goes unnoticed. Fragments wait one to two seconds for
each other, and only at one tap. A tap remembers at least the latest 14,000 incomplete datagrams.
