# One answer for a connection, and the record's limits

## The problem
Miscounts kept turning up where a rule had been tested in one layout, or without a pause. Two oracles in `crates/tcp` now look for the kind:

- `layouts` lays each story at one tap, split and in series, with and without IP IDs and timestamps. It puts a silence of 30 s between any two packets from the handshake to the close, and drops each
  sighting that another tap has. All nine stories failed before the fixes in [ordinary-tcp](bugs/ordinary-tcp.md), with 6 to 488 wrong answers each. Those figures include drops of segments
  that are sent twice, and of their D-SACKs. The stories leave such drops out, since most have two readings.
- `blame` sends a retransmitting connection through links that lose, die and are replaced.

Today's oracles were also built against de92340c. All ten stories fail there, with 6 to 472 wrong answers each, and so do three tests of `blame`.
A retransmission that an earlier mirror drops [is now matched](bugs/dropped-retransmissions-in-series.md). Matching every packet, which the six limits below need, was not tried.

## The limits in docs/record.md
A model judged each row by reading, without new captures. A limit is a bug if what reached the taps shows the right value, or shows that it cannot be known.

| Verdict | Rows |
|---|---|
| The headers allow two readings | Loss before the first tap without a trace. A NAT's other port. Overtaking, spraying, handovers, loops and late mirrors without identifiers. A lost ACK, or no D-SACK. A run without SACK. A miss at the downstream tap before a loss. A proxy that repeats last segments. A SYN proxy before a dead server. A capture that begins between retries. A shift with one SYN-ACK unseen. A delayed ACK, or a spurious retransmission, across clocks that are far apart |
| Null, or as the column is defined | Merged frames. One direction unseen. Most of sprayed taps behind sprayed taps |
| Bugs where IP IDs or timestamps tell the packets apart, all for want of matching single packets | Short connections at sprayed taps behind sprayed taps. A sampled mirror's packets that count twice. A TTL that changes by one at a router's two sides. A move to taps whose clocks differ. A handover during a recovery. Shifted timestamps without a handshake |
| Other bugs | A `one_way` connection that acknowledges more after its FIN and a silence, which is now marked. A rise of the RTT that only echoes show, which is [now null](bugs/rise-that-pauses-hide.md) |

Of the six, [shifted timestamps](bugs/shifted-timestamps-in-midstream.md) are fixed where IP IDs count. The other five were expected failures in `unmatched.rs`, until [the ledger](identity.md).

For a move to taps whose clocks differ, [a rule by IP IDs](experiments/ids-around-a-join.patch) was built on d1418ba8. If a new tap's clock is early, its first packets and the old taps' last ones pass for each other's copies.
The rule counts a packet that no other tap's IDs have reached, or only the one that joined after it. It passed the expected failure and all other tests of the crate.
But of 480 moves and added taps, at other moments and offsets, 131 still had wrong `packets`, against 160 without it, and as many as before had wrong retransmissions. So it was not kept.
Nothing was built for the other four.
