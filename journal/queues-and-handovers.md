# Queues and handovers

## Problem
Fifteen small captures, made up after public reports of handovers, queues, optimisers and packet brokers, had wrong counts in unmarked
records at 0209a84. Their answers are model-labelled. Three are about the order of a link's taps, and are not covered here. A sixteenth
input, a mirror that repeats bare IPv6 packets after 2 ms in midstream, gave 9,800 retransmissions for none.

## What changed (a33dc5e, 5bbb86b)
| situation | cause | now |
|---|---|---|
| A queue between two taps drains for a second | A copy had to come within 600 ms of the direction's latest packet | **Rule deleted.** The direction counts what its busiest tap shows, whenever that is |
| A firewall shifts timestamps between taps | A newer timestamp made a sighting a new packet | **Rule deleted** for a proven series. Before proof, only a timestamp from the same clock counts |
| A late mirror in midstream | The first packet's copy needed an IP ID, a timestamp or 200 µs | **Conditions deleted.** It is a copy unless the receiver asked for it |
| Repeated timeouts, or a paging burst, at two taps | The second tap's identical repeats passed for a mirror's | No mirror is found at a tap that still owes a repeat |
| Segments die in the old cell | They lay below the new tap's first byte, and so filled a hole | A tap that joins midway takes over the stream so far |
| A cell forwards its queue through the tap | Only a mirror's first packets were looked for | A repeat with its old timestamp or IP ID, which nothing asked for, is a copy |
| A timeout picks another route | Bytes repeated at a new tap meant a series | Not if they are still unacknowledged after a timer's silence |
| SYNs leave a queue together | Within 1 ms the headers were not compared | They are, and a SYN within 50 ms of the last means no loss |
| A broker's trailer reads as a SACK edge | Only blocks below the acknowledgement were checked | Any D-SACK must lie within what was sent, else none is believed |
| Declined Fast Open data; a FIN scan | | No loss; no refusal |

The fast path lost two tests, of time and of timestamp, and no state was added. The product still grew by about 115 lines, so the aim of
no more code was missed. The 50 ms rule for SYNs also cut the error in `lost_after_tap` on real TCP: see the totals below.

## What failed
- **Distrusting every repeat while the other taps are silent.** A tap in series that has missed the SYN looks just so. With 2% of one
  tap's packets missed, the error in retransmissions rose from 240 to 5,416. It now also takes an earlier repeat and no acknowledgement.
- **Forwarded segments at any tap that has no copies pending.** That count runs out early at a tap in front of a lossy link. With a late
  clock there, real retransmissions looked old, and vanished. In a series the rule now ends with the first retransmission.
- **An old IP ID for 200 ms.** `zeek-pppoe-over-qinq` retransmits with its old ID 196 ms after an ACK. IDs get 50 ms.
- **Any repeat of the first segment as a copy, unless after a duplicate ACK.** A capture that begins in loss recovery shows its first ACK
  only once. Its SACK block now asks too.
- Dropping the D-SACKs above the acknowledgement would have been a deletion, but was not tried: real receivers send them. The parser
  gives such a block the second block's end instead, which is the edge that a trailer spoils.

Without timestamps and IP IDs, a forwarded segment and a queued SYN cannot be told from a retransmission and a copy. They stay wrong.

## What else could go
To pay for the new code, each of these was switched off in turn. Errors are with it, then without it. The captures are a set of
`fresh-captures` that served for tuning, and the variants of the lab captures. None was deleted.

| rule | without it |
|---|---|
| `doubtful_copied_bytes` | Spraying: bytes 55,348, then 63,988; retransmissions 508, then 502. Nothing else moves. The first to go if it is in the way |
| `AckEvidence` | Packets at a leaky tap: 45,419, then 51,750, of which 44,933 are there without any second tap. Spraying: retransmissions 508, then 539. But generated packets improve: 2,242, then 1,660 |
| `retransmitted_later` | Real TCP: retransmissions 355, then 357; bytes 2,426, then 3,322 |
| `repeats_timed_segment` | Late mirror: bytes 99,346, then 118,390 |
| `joining_packet` | Generated traffic with skewed clocks: bytes 323,691, then 396,685 |
| IP IDs for lost tails | Real TCP: retransmissions 355, then 387; in the lab 24, then 31 |
| `ParallelRtt` | Spraying: RTT close for 87.3%, then 64.6% |
| `confirms_late_syn` | Late mirror: retransmissions 388, then 54,846 |

Copies are still counted packet by packet. Telling them by sequence range was not needed for any of these cases.
