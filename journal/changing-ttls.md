# Is a new TTL a new vantage?

## Problem
A vantage was a tap and a TTL, because a mirror may show both sides of a router. So a repair path with another number of hops made
a new vantage, which knew nothing of the holes that the failed link had left. Its six lost segments were put after the taps, and
no link was named. Four more faults of taps in series came from the same few rules.

The figures are summed absolute errors over 2,000 made-up uploads for each row, like those of `crates/tcp/tests/tcp/transfer.rs`: 48 to
312 segments, up to 3% loss, four kinds of headers, and clock offsets up to 240 ms. The rules were tuned on them.

| situation | error in | at 80ce08a3 | at 4dc7673a |
|---|---|--:|--:|
| a detour between the taps | `lost_between_taps` | 4,089 | 0 |
| another TTL before both | `lost_between_taps`; the receiver's `packets` | 519; 4,317 | 0; 0 |
| two TTLs by turns | `packets` | 1,617 | 0 |
| a sampled mirror before a full one | `retransmissions` | 4,658 | 129 |
| a sampled mirror behind a full one | `retransmissions`; `lost_between_taps` | 3,714; 248 | 141; 7 |
| a proxy that sets every TTL | `lost_between_taps` | 3,350 | 0 |
| a proxy whose own resends have another TTL | `retransmissions` | 3,350 | 17 |
| a handover at both taps, a third of the uploads without loss | `retransmissions` | 3,836 | 1,988; one tap has 1,600 |
| two sprayed layers without a router | wrong records without a mark | 1,804 | 1 |

A move to two taps with skewed clocks went from 7,649 to 624 with the slow-start rule below alone. The capture that showed it now has 3
retransmissions of 3, where 80ce08a3 had 223.

## What changed
- **A vantage follows its tap's TTL** unless the sighting may be a copy of what it has shown. The reverse default, that a new TTL is always
  the same vantage, was not built: it would leave a hairpin that begins in mid-connection to the weaker search for same-TTL copies.
- **Each vantage keeps its newest timestamp,** in four bytes that were padding. The handover rule had compared with the direction's, and so was
  switched off at a tap that trailed, and after any retransmission.
- **A timeout's new route must keep to slow start.** That rule confirmed itself: each copy that it miscounted was the repeat that it asked for.
- **Repeats are taken back** if the vantages turn out to be in series, and a vantage that skips nothing no longer lowers the score.
- **Repeats alone weigh less than a round trip** in ordering two taps. With the TTL they had outvoted it, and a proxy makes both.
  A short connection on a slow clock had no round trip, so its latest packet is now timed.
- **A series that one direction has proved holds for the other's bare ACKs.** Sampled ones look sprayed. Their error in `packets` fell from 23,987 to 3,956.
- **Sprayed layers are marked** where no TTL bounds their copies.

## What failed
- *No penalty for any vantage that carries on in sequence.* An old route on a late clock does so too, and runs into its own retransmission.
  Two tests failed. It now takes a first match.
- *Weak signs at a tap with two vantages.* Both TTLs ended on one vantage, for an error of 35,022 retransmissions. There only the headers count.
- *Taking repeats back at the first sign of a series.* The lab captures and the made-up uploads passed. New captures of sprayed Linux TCP did not: a chance
  match took real retransmissions with it, and their error rose from 12 to 17. Waiting for the score of two matches gives 13. With that and the other changes since the table,
  a sampled mirror before a full one has 211.
- *The handover rule beside a known mirror, in series.* It took a real retransmission in the lab's late mirror for a copy.

## What the headers leave open
A bare repeat with a lower TTL that nothing asked for is a loop's copy or a retransmission on a longer route. When two TTLs at a tap both move
by one, the new first is the old second. A proxy in one direction only looks like an upstream tap whose retransmissions were lost,
unless [the receiver's SACKs](last-misreadings.md) contradict that.

## Cost
`crates/tcp/src` grew by about 335 lines, so the aim of no more code was missed. The fast path runs 0.9% more instructions, by callgrind on one pass of the
`cost` example. The machine was too busy to time that.
