# S2: lone ACKs and resets evicted real connections

## How it showed
With 48 MiB, 400,000 spoofed SYNs harmed none of 2,000 long and 2,000 short connections. As many resets evicted all the short ones,
and as many ACKs evicted all 4,000. Now none is evicted by any of the three.

## Cause
A lone ACK ranked as an open connection, and a lone reset as a closed one, above every handshake. When they fell dormant, they pushed out
real dormant connections too. The filter of evicted keys was left only the memory that they did not take.

## Fix
A connection without a handshake or a conversation is a *stray* (`FullState::is_stray`). Strays and half-open connections are evicted
before all others, and whichever kind takes more memory goes first. Dormant strays have a table of their own, which is evicted first.
A stray that was alone on its key cannot have come before a dormant connection that stays, so its eviction does not mark that one's next piece.

## Failed attempts
- **One rank for strays and handshakes.** A stray takes several times a handshake's memory, so at the same rate the oldest were evicted that much
  sooner. At 25,000 ACKs a second in 1 MB, handshakes of 60 ms were cut, which SYNs at that rate did not do.
- **Strays always first** was not tried: a SYN flood would then cut the first packet off every connection that is picked up midway.

## Cost
Format 3 of the delta has a third dormant table. A connection that is picked up midway is a stray until its second packet that shows progress.
After a stray's eviction, first pieces that are `midstream` have `after_eviction` for a `resume-window`, as after any other's.

## What remains
Two forged packets that continue each other pass for an established connection. No header tells them from a real one on an asymmetric path:
a flood can replay any real connection's packets under other addresses, so whatever ranks that one as established ranks the copies so too. Asking for more packets or for a handshake
only raises the flood's cost by those packets, and would rank real connections that are picked up midway as strays for longer.

## Tests
`floods::…` in `crates/conntrack`. `floods::a_flood_of_two_packets_…` shows what remains, and is expected to fail.
