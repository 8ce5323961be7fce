# Where a stall stopped

In 0.8.0 a link got a stall's loss only after three retries had missed its far tap. With fewer, the loss counted after the last tap, which had never seen those bytes.
Testers, all models, showed that with real Linux TCP behind an MTU black hole, and found the other faults on this page.

The figures are from the scripted outages of `crates/tcp/tests/tcp/blame.rs`: three taps, exact clocks, 3,000 seeds from 2,000,000, and one TTL in a quarter of them.

## The receiver says what is missing

Three retries were meant to tell a dead link from a route that has left the tap. The receiver tells sooner: if it waits for a byte that entered the link and did not come out, nothing has gone round.
That rule (`Hop::holds_up`) mends the black holes. A hole that the receiver has too is also no sign of a sampled mirror.

Its price is that one or two retries can now fall into a period that a gap leaves out. Holding them back until the next period broke the rule that links add up to the totals.
So they are booked, remembered as unproven, and given to the link if the stall is proven.

| Change, each added to the ones above | Error in the dead link's loss, of 16,371, with 1 ms a hop | With 50 µs | Wrong `retransmissions`, at 50 µs |
|---|--:|--:|--:|
| 0.8.0 | 397 | 4,228 | 83 |
| A reroute holds a swallowed flight whatever the retries, also among unordered taps; two equal probes order taps | 36 | 1,903 | 0 |
| A retry of what had crossed is taken back; a delay that is equal both ways orders taps | 13 | 13 | 0 |
| A newer timestamp shows a retransmission | 0 | 0 | 0 |

On 30,000 seeds the error is 74 of 167,383, in 15 connections. Nine of them have neither IP IDs nor timestamps, and no retransmission is seen in them. No sound link is blamed.

Two first tries blamed sound links. Any late packet at a joining tap passed for a retransmission, though a slow clock shows originals late. And the link behind a repaired one seemed to have swallowed the retransmission that was crossing it.

## Taps with one TTL

Only the round trip between two such taps orders them, and one under 0.2 ms may be jitter. Ordering by the clocks alone was not tried, since a small offset reverses it.
Now 40 µs is believed if two samples agree: two probes within 10 µs, or the two ways within 2 µs. In these runs all taps have one TTL:

| Hop | Jitter up to | Loss on no link | Outages that blame a sound link |
|---|---|--:|--:|
| 50 µs | 5 µs | 25% | 0 of 8,000 |
| 2 or 10 µs | 100 µs | 100% | 0 of 8,000 |
| The same, with the two ways within 10 µs | | over 99% | 2 of 2,000 |

What stays on no link is booked as `maybe_lost` on each link that it may belong to, and the report then gives null. In 0.8.0 those links read 0.

A mirror whose stamps jitter by milliseconds reversed round trips, and these outvoted the TTLs, so a link skipped that tap. Among three taps, an unsteady round trip now needs 10 ms to outvote TTLs that fall alike both ways.
Between two taps that rule lost the right answer for a proxy with its own TTL.

## A gap of the middle tap

A stall counts whatever the gaps, because a dead link darkens its far tap. So a connection that stalled behind a middle tap, while that tap's agent was down, blamed the link before it.

| Option | Verdict, by reasoning |
|---|---|
| Name no link whose far tap has a gap | A link that darkens its tap would never be dead |
| Believe only stalls that begin within a second of the gap | Some paused connection always does |
| Book it between the outer taps | Nothing crosses that pair afterwards, so it would stay dead |
| **Believe a direction that flowed until it stopped; let others wait for a retry that the tap watched** | Chosen. It fails only if the gap and the fault begin within 2 s of each other |

A route's last tap keeps the old rule. There the paused connections of a quiet link may be its only evidence.

## Handshakes

A handshake's TTLs are not kept, so a tap that has shown nothing since tied with both others and was sorted between them. Ties now go by the order in which taps joined.
A SYN's first retry at a new first tap passed for a copy, and the old tap stayed on the route. Of 30,000 scripted reroutes around a handshake, 112 blamed a sound link before this and two smaller fixes, and now 4 do, by one segment.
Those have neither IP IDs nor timestamps.

## Receivers behind a NAT

Counting each address and port would make a link dead under one host with three connections. So a client's connections count apart if their timestamps come from different clocks or, without timestamps, if their servers differ.
A host that gives each connection its own clock looks like a NAT. If it hangs behind the far tap, its retries still cross, and no link is named.

## Loss that waited for the close

A booking held back three losses of a flowing direction, since their retransmissions might still be on the link. A loss that left no hole kept the far tap waiting for a copy for good, so 24 losses of one minute were booked as 6, 0 and 18.
Now nothing waits once the far tap has shown the near one's latest packet, and only the period's own loss can wait. Keeping the time of each repeat would be exact, but needs more state.

## Sprayed branches

Two taps that shared out the packets between two full ones passed for a link, and got 80 of 292 losses of real Linux TCP. They have one TTL, and each shows bytes that the other lacks. Their links and the record now have null.

## What is left

[The outermost taps](who-neighbours-whom.md) have since mended this.
Retransmissions of bytes from before a tap joined count on no link, since their originals may have taken another route. That also holds for taps that stay on the route: 46 of 298 losses were missed around a move.
A sampled mirror joins late too, and a link between two full taps behind it had 222 of 258. Taps behind a new first tap now go on counting, which gives 252, and 245 if it shows every second packet.
The price is that the new first link's later loss can be low by those repeats. A whole remedy needs the count for each pair of taps, not for each tap.
Sampling shows only after three skipped ranges, so short connections book 6 to 8 of 298 losses on a sound link. The longer ones make its figure null.
