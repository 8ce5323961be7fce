# Joining a segment to a connection on evidence

## Problem
Behind a NAT, one pair of ports carries one connection after another, and hosts give each an ISN just above the last.
Release ea96e91 gave a segment to the connection whose numbers were nearest, within 16 MiB or more. A number that could not
be checked, because that direction had not been seen, cost almost nothing. So an unanswered SYN took a SYN-ACK for another
ISN, a refused connection took packets megabytes ahead, and a challenge ACK opened a gap of gigabytes. No such record was
marked. On generated NAT traffic with skewed clocks, up to 0.06% of connections were wrong.

## Options
| rule | fault |
|---|---|
| the nearest numbers (ea96e91) | absence of evidence joins two connections |
| only numbers that touch | every loss or capture gap in both directions would split a record |
| the nearest numbers, and mark every key with more than one connection | every record behind a NAT would be partial |
| **grade the evidence, and mark only what stays open** (5b769e1, 125f541) | more rules, and more instructions |

The first and the last were built and measured. The other two are only reasoned.

## Choice
`crates/tcp/src/fit/leap.rs` grades a segment whose numbers are near a connection's:

| evidence | result |
|---|---|
| One number touches those sent or acknowledged, or both timestamps are on the connection's clocks. | It joins. |
| A timestamp is from another clock, or the TTL at one tap is more than 8 off. | It starts a record. |
| It is within 1 MiB, and the sender's SYN was seen, so a successor's would have been. | It joins. |
| It is the first of its direction, or both numbers are far ahead. | It starts a record. If it is close, both are `ambiguous`. |
| anything else | It joins, and the record is `ambiguous`. |

The fourth row would split every connection that is picked up midway with a tap for each direction. So two records that
hold one direction each are merged once a segment continues the one and answers the other, and the mark goes. The decision
is put off until there is evidence, and no packet has to be kept for it.

## Results
Each profile went through `gen`, `analyze` and `verify`. Wrong means what `verify` fails: a connection without its record or
its exact sightings, and no partial mark to say so. The errors cluster at a capture's start, so the short runs are the
harder test. The first four runs led to the last fix below. The last three were seen only afterwards.

| `nat,` | connections | wrong in ea96e91 | wrong now | partial now |
|---|--:|--:|--:|--:|
| `seed=9101,duration=20s` | 673,407 | 2 | 0 | 21 |
| `seed=9102,duration=20s,clock-skew=250ms` | 675,012 | 402 | 1 | 156 |
| `seed=9103,duration=2s` | 73,617 | 2 | 0 | 29 |
| `seed=9104,duration=2s,clock-skew=250ms` | 74,917 | 193 | 0 | 121 |
| `seed=9201,duration=20s,clock-skew=250ms` | 675,192 | 258 | 2 | 104 |
| `seed=9202,duration=2s,clock-skew=250ms` | 74,907 | 137 | 0 | 95 |
| `seed=9203,duration=1s,clock-skew=500ms` | 44,282 | 396 | 3 | 174 |

The worst run has 0.7 wrong in 10,000 and 0.4% partial. Most marked records are in fact right. `carrier,seed=9105,duration=5s`
has neither a wrong nor a partial record among 55,077.

The cost, in instructions a packet under callgrind, is that of the functions of `crosstap-tcp` and `crosstap-conntrack` in
`analyze --threads 1`. It includes the other changes to those crates since the release, such as those to copies and RTT.

| traffic | ea96e91 | now |
|---|--:|--:|
| `demo,seed=9108,duration=20s` | 389 | 451 |
| `carrier,seed=9106,duration=1s` | 640 | 752 |
| `nat,seed=9107,duration=1s` | 1,310 | 1,633 |

Rewriting the search among siblings as one inlined loop looked like an easy gain, and took back 0.3% on `nat`.

## What went wrong on the way
- 5b769e1 still let in a packet that was megabytes ahead in both numbers, or in one beyond a closed or half-open connection.
  125f541 turned those away.
- A 65th connection on one key closed the oldest early, whose later packets went to another record with neither marked
  (b394a16).
- Single cases hid the next three. They showed when each situation was run in 112 settings of taps, clocks, direction,
  timestamps, loss and wrapping numbers (`crates/tcp/tests/tcp/variations.rs`):
  - On an early clock, a challenge ACK comes before the SYN that drew it. The rule for a SYN that is stamped after its data
    then joined the two: 3.4 GB of gap. One bare ACK now takes a late SYN only if it acknowledges exactly that SYN.
  - Timestamps were taken for proof of a connection. They prove only a pair of hosts, and the challenge ACK of an old
    connection between them has the same clocks. It no longer merges with a SYN on timestamps alone.
  - In a split handshake whose first ACK carries the number after the server's SYN, that SYN started a second record, and
    the roles were swapped. The SYN now joins. It still counts as resent or reordered, as that ACK says it was sent before.
- Those fixes (2b4f1b7) made an error of their own, which one generated run showed: a true lone ACK and the SYN stamped
  after it stayed two whole records. They are now marked until their numbers meet, and merged when they do.
- Left as it is: a refusal of the wrong number that an early clock shows before the SYN. It is just what the refusal of an
  attempt with the ISN before would be, so it keeps a record of its own and both are `ambiguous`.

## Many connections on the same ports, at 2a82eec

Up to 64 connections stand side by side on one pair of endpoints. A 65th closes the longest silent one early.

| that one had been silent for | result |
|---|---|
| more than `max-skew` | Its record gets the reason `overflow`, unless it had ended. So does the 65th, if it may be a later piece of a connection that was closed early. |
| `max-skew` or less | Copies of its packets may still come from other taps. All 65 records get the reason `overflow`. |

The second case takes more than 250 connections a second on the same ports, as in a SYN flood from one source port.

A gap or an eviction that touches one connection can also make another on the same ports partial, when a packet could
have belonged to either. A connection that starts with its own SYN after the other has fallen silent is whole, provided
that the other's own start was seen and that their sequence numbers lie apart.

## Two marks without cause (155a91a)
A direction that is seen alone jumps in both numbers whenever a reply's first segment is lost, and without timestamps that was `ambiguous`. But a successor's SYN
would have crossed the same vantage. A jump of up to 64 KiB there is now accepted, unless a FIN or reset came before. That also took the sprayed lab variants from
38 partial records to 1. The `nat` runs with seeds 9102, 9104 and 9201 to 9203 have as many wrong connections as above.

A split handshake's SYN no longer counts as resent: only that SYN can come just below a stream that has carried nothing.
