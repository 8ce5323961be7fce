# Which pairs of packets time a round trip

## Problem
ea96e91 timed one segment for each direction, and took the first acknowledgement that covered it. Small captures with known
answers showed four ways in which that is no round trip, and real Linux TCP two more.

| situation | what was reported |
|---|---|
| The tap misses the real answer: a capture gap, or the handshake's third packet | the length of the gap or pause |
| A middlebox near the tap injects a reset | the time to the middlebox, as the minimum |
| A keep-alive is answered more than 36 minutes after an unanswered segment | a negative time, from 32 bits of microseconds |
| TCP timestamps tick in microseconds | the 16 bits that were kept wrapped, and hid a retransmission |
| An upload queues between its sender and the tap | a mean near the minimum |
| Packets are sprayed over parallel taps | often nothing |

## Choice
All of it is in 41b0457, with corrections in a3389a7. The probe stays one for each direction.

**Only a prompt answer counts** (`timing.rs`). A side's first time needs a bare acknowledgement that fits the probe closely, within
1 s: after that the sender would have resent. Later times count if they are within 10 ms of the least. A longer one must answer
the probe itself, or come with little silence before it, because a missed answer would lie in that silence. A reset times only a
refusal. A time that does not fit 31 bits is dropped, and the probe keeps 23 bits of the timestamp.

**A queue on the sender's side comes from timestamp echoes.** A receiver of an upload sends no data, so that side was timed only
in the handshake, when the queue was empty. The usual way is to time a timestamp to its first echo, but that includes the sender's
idle time. The packet *before* the first echo left before the acknowledgement arrived, so its time is a lower bound that holds none.

**Sprayed connections are timed at every pair of taps** (`sprayed.rs`). Each time holds two clocks' offset, and the offsets cancel
in a chain that ends at the tap where it began. Short of a chain, taps stand in for each other if packets that were sent together
were stamped together. This leaves the fast path, so it stops after 48 times if there is a chain by then.

## Results
The fresh captures are seeds 7121 to 7123, made after the rules were. "Close" is within 10% or 2 ms of the truth.

| | ea96e91 | with these rules |
|---|--:|--:|
| minimums close under spraying, three sets | 80.0, 88.0, 82.5% | 98.0, 98.0, 99.5% |
| the same, in lab captures sprayed afterwards, with clocks up to 250 ms apart | 71.8% | 79.2% |
| mean of 45 uploads with timestamps, where the kernel says 127 ms | 56 ms | 108 ms |
| mean of 27 uploads without, where it says 121 ms | 33 ms | 33 ms |
| generated connections with a handshake (12,016): close, and not close | 11,707 and 49 | 11,641 and 12 |
| generated `midstream` connections (45,940): the same | 13,091 and 1,677 | 6,180 and 1,186 |

The generated rows are `carrier,seed=7406,duration=40s`.

## What it costs, and what still fails
- **Half of the generated `midstream` records lose their RTT**, and far more of those had been right than wrong. The likely
  cause is the demand for a bare acknowledgement; it was not isolated. A reply that carries data may have waited for its
  application, and nothing in the headers says how long. The generator cannot settle this, and no real capture of long-lived
  connections with a truth was at hand.
- **Without timestamps the queue is not seen.** No header says when an acknowledgement reached the sender.
- **Spraying over taps whose clocks disagree** stays far from 95%.
- **A saturated machine spoils the captures.** Six sets (seeds 7101 to 7103 and 7111 to 7113) were made at a load of 100 to 230 on
  32 cores, with all scenarios in one scheduling group. Even without spraying, many scenarios had only 40 to 90% of minimums close, the same
  before and after. With one group for each scenario (`setsid` and `--only`) the figures came back, on a machine just as busy.

## Taking midstream and sprayed connections back (155a91a to a857f64)
The likely cause above was right: a download's requests are answered with data, so the server's side had no bare acknowledgement. Those that
kept an RTT often had only a lone segment's ACK, 40 ms late. Three rules replace the one:

- In midstream, a lone segment's ACK is a first time only if it is sooner than any timer: 40 ms on one clock, 20 ms on two.
- A reply with data counts if it comes within 2 ms on one clock.
- An echo is always an upper bound of the sender's side. It counts if a lower bound lies within 5 ms: the packet before it lacked the echo, or it lacks
  the timestamp of an ACK just after. The first version took a retransmission's echo too, and after a lost ACK reported the timeout (about 35 records).

| `rtt_min_us`, `carrier,seed=7406,duration=10s,taps=14,pps=400k` | close | not close |
|---|--:|--:|
| ea96e91 | 4,621 | 1,778 |
| before | 3,002 | 634 |
| after | 4,677 | 70 |

With `carrier,seed=7406,duration=40s`, 23,342 are close and 27 are not. The table above sums to 17,821 and 1,198.

Under spraying, one sample for each tap was ended by the first ACK that covered it, which is always the early clock's. Each tap now keeps eight segments and
eight ACKs, and they pair exactly and in either order. On the sprayed lab variants, close minimums rose from 79.2% to 87.3%, and wrong ones fell from 348 to 174.
Of the 1,707 nulls, 792 are `one-way`, where the SYN and its ACK crossed two clocks. Many others end before the later clock shows a second tap.
**On the fresh captures it got worse**: 94.5, 97.5 and 96.5% under spraying, from 98.0, 98.0 and 99.5%. That was seen in the one final scoring, and not followed up.

The new rules first cost 7 instructions a packet, because methods on the whole pair kept it in memory. As functions of its parts, they leave the fast path
0.7% above the old rules (callgrind, the `cost` example).
