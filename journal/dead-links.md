# How is a link that drops everything named?

## Problem
Loss between two taps was the difference between their counts of repeats, so it showed only once a retransmission
got through. On a dead link none does. With real TCP the link was still not named after 175 s. Worse, the silent tap
was retired after 8 missed packets, like one that the route had left: a download that stalled for 60 s had its 54 losses
put before the first tap.

Four things look the same at the far tap: a dead link, a route change, a dark mirror, and traffic that has stopped.

This page tells two rounds. The first also took failed handshakes as evidence, and [the second](#the-second-round-say-only-what-was-seen)
deleted that. Today's rules are in [the manual](../docs/reports.md#links).

## The first choice
**Established connections carry their own proof.** Behind a dead link the receiver cannot acknowledge anything that the
far tap has not shown, so the sender retransmits from that tap's position or before it. A vantage now stays in the
series until the acknowledgement passes it, and three such retransmissions in a row make the direction *stopped*. If
the link carries only the ACKs, the evidence is the other side's retransmitting what the near tap has seen
acknowledged. Neither rule needs the other direction's tap.

**New connections have no link yet.** A summary keeps the 8 lowest hashes of the receivers that were reached across each
link, and of those to which a handshake packet kept being sent past each tap. Lowest hashes merge in any order, and two
such samples overlap if their sets do. A server is its address and port, a client its address. A SYN-ACK counts only if
the client repeats its SYN, which scanners and forged addresses do not. It takes three such handshakes.

**The report decides, not the tracker,** because a shard sees a thousandth of a link. Summaries hold a bit for each
second in which packets crossed, stopped or went round. Four seconds of stops with no crossing make a link dead. Bits
merge by OR, so they are exactly once for free, and a dead spell can begin and end within a minute.

## Options compared
`experiments/dead-link-rules/rules.patch` puts the rivals into 2cd0272. The scenarios are the 11 then in
`crates/cli/tests/cluster/links/scripted.rs`, written before the rivals but by the author of the chosen rule. The captures are 13 from the
lab and 60 fresh ones, of which only 9 have a link. The generated traffic is `carrier,pps=30k,duration=3m,seed=304`, with 395
mostly quiet links. No link is dead in either.

| a link is dead when | scenarios right | false alarms: captures | generated |
|---|--:|--:|--:|
| its near tap has traffic, and nothing crosses | 4 | 3 | 283 |
| established connections stop | 8 | not run | not run |
| those, or any retried handshake at the near tap | 8 | 0 | 243 |
| those, or a handshake for one of its receivers, whatever arrives another way | 9 | 0 | 4 |
| the same, unless data arrives another way | 11 | 0 | 4 |
| **the same, and at least three handshakes** (d44729b) | all | 0 | 0 |

The last rule was made for those 4. On traffic that it had not seen, it named 1 of 383 links (`carrier` as above, seed 305),
4 of 755 (`demo,duration=2m,seed=306`) and 0 of 879 (`nat,pps=30k,duration=2m,seed=307`). The next section has the cause.

The `silences` preset cuts single connections off between two taps, and the link is named whenever nothing else crosses
it for 4 s: 39 of 77 links with `scale=0.3,taps=14,seed=302`, each with loss there. The headers are those of a dead link under one transfer.

## Receivers that fail anyway
Plain `crosstap demo` named a link twice, and seeds 2 to 9 named 4 of 4,384. In all five the witness was one popular server, which
is reached both across the quiet link and without it, and leaves some handshakes unanswered all the time.

| rule | of those five, still named |
|---|--:|
| a failed handshake that both taps showed is proof of life | 1 |
| the same, unless the link is also used the other way | 5 |
| **handshakes count only after a crossing, and not for a receiver that was failing in the 64 s before it** | 1 |

A compact entry keeps one TTL, so it cannot say which way a SYN went, and all five links are used both ways. The first rule would
therefore take the SYNs that cross a link one way as proof that the SYN-ACKs' way works, and hide a link that is dead in one direction.
Both rivals are in `experiments/dead-link-rules/shared-seconds.patch`, for d9081b6; `TWO=1` selects the first. They leave out lone SYNs.
The chosen rule is in the report alone, so it costs the tracker nothing and holds for sinks that are already written.

On seeds that it had not seen, with the same sinks read before and after, it halves the false alarms and does not end them: from 4 to 2 of
10,734 links (`demo`, seeds 501 to 520). Neither named any of 3,790 links in `carrier` and `nat` as above, seeds 521 to 523. The two were not
examined. The price is that handshakes no longer name a link whose sampled receivers were all failing at its near tap before it died.

## Links and the total
With tap outages, `--by link` summed to 2,864 and `--by total` to 2,916 (`carrier,pps=20k,duration=150s,taps=14`, three outages), and across an
upgrade to 525 and 472. Links hold back up to three losses at a line, and the total does not. So loss from before a gap was booked in the
period that is left out, and loss from within it in a later one that counts. Now a period that is left out holds nothing back, and books
what the one before held back as whole. The outage run then gave 2,916 for both. The upgrade was not run again.

One difference stays. A short connection's booking is replaced as a whole, so a gap takes its earlier traffic out of the total, but
not out of its links. With that replacement switched off, the sums were equal on 20 of 20 seeds with gaps at all taps. With it, links had
10% to 145% more on the six of those that were run, whose traffic is mostly young connections. Taking it back would need each link's packets in the baseline.

## With real TCP
`crates/cli/tests/cluster/links` starts all faults at once, each under one transfer and under short connections. In nine
runs at d44729b, each on two cores with two busy loops, loss showed after 2.5 to 20.5 s, a dead link after 9.7 to 18.3 s, and 50 ms
of delay after 2.6 to 10.7 s. The 20 s were short connections that were booked only as they closed, and one of the nine failed, on the
third point below. With both mended, four more runs passed in 61 to 78 s: loss and delay showed after 9.3 to 10.3 s, and a dead link
after 13.3 to 13.9 s. In the three earlier runs that got as far, a link's
packets in a minute were within 2 of the relay's own count, and its losses within 1.

## Wrong guesses
- *All evidence arrives together.* Short connections were booked 18 s late, as they closed, and a retried handshake at each packet,
  so a living link could seem dead for the latest seconds. Connections on a link are now always booked at the line, handshakes
  only up to it, and a report leaves the latest period unjudged for 5 s. `A>?` waits 20 s.
- *The difference in repeats is the loss.* A starved run showed one loss on each of three sound links. A retransmission between the
  taps at the line does that, so up to three losses that no filled hole confirms now wait while the direction flows.
- *A handshake's seconds are booked in their own period.* One that began just before a line had too few retries there, and
  the link's death was dated 2 s late. It now books from its first try.

Not built:
- *A table of routes in the tracker* (receiver to next tap) would be exact. But each shard learns alone, so a quiet link
  teaches none of 1,024 shards, and it would be committed state for every receiver.
- *Delay from the two sides' RTTs* places a rise only before or behind one tap. So one packet in each 600 ms is followed
  along the series instead, and its latest time is booked. The clocks' offset is in the delay, and not in its change.

## The second round: say only what was seen
On stable routes 0209a84 matched real TCP. When routes moved it accused healthy links. These are small captures of Linux TCP, cut from
runs through a relay that logs its drops:

| what happened | 0209a84 | 47afa8c |
|---|---|---|
| b>d dies, and 10 s later its traffic moves to b>y | b>y lost 1,102, b>d nothing, and no dead spell | b>d lost 128, and was dead for those 10 s; b>y nothing |
| b>d is drained to b>y while phones lose coverage | "y>d is dead", which no packet crossed | no link has loss |
| the same, to a route without a tap | "b>d is dead" | no link has loss |
| a lossy route moves to b>y and back | d>y lost 24 of 0 packets | only b>d has loss |
| b>d dies, and after 40 s its traffic moves to a route without a tap | b>d is not named | lost 90, dead for 50 s |
| one of four members of a bundle is dead for a minute | 9 lost in that minute and 82 in the next | 88 and 0; 9 of them on the link |
| equal TTLs, and clocks 3 ms apart (made up) | 4.19% for 0.217% | 0.217% |

The causes were three. Neighbours were any two taps that were active, so a tap that the route had left was the neighbour of its successor.
A loss went to the link and the minute of its retransmission. And one stalled transfer, or three handshakes, made a link dead.

9e40700 and 773f75b keep where a direction stood when a tap joined. Only taps that have shown that packet or a later one are neighbours, and
retransmissions of earlier bytes do not count on the new link. A link is dead only if three receivers stop on it within 10 s. Twenty new
seeds of `demo`, 9001 to 9020, name none of their 10,742 links, where the first round's best rule named 2 of 10,734.

The price is that a link under one transfer, or under handshakes alone, is not called dead. Lost SYNs name no link either, so in the
first row the total has 1,082 lost between taps and the link 128. In a live run with a bundle's member dead for three minutes, the
relay dropped 8,720 segments and the link showed 39, and none in the last minute, when only new connections still went there.

Counting lost SYNs apart had a side effect that only new captures showed. A SYN-ACK that is resent twice within a round trip, once by its
timer and once for a repeated SYN, makes two sprayed taps seem in series. The error in `lost_between_taps` rose from 2 to 6 of 1,124.
Sprayed taps lack each other's bytes, and with that test (78f12a9) it is 1. A wider test, that the upstream tap alone lacks much, was not
built: an outage of that tap would take back a long connection's real loss.

## What was deleted

| what | where it was |
|---|---|
| Handshakes as evidence: the samples of receivers, the witnesses, the rule for receivers that fail anyway, and `A>?` | `summary/sample.rs`, `witnesses.rs`, half of `dead_links.rs` |
| Taking back young and short connections, and recounts | [Booking](booking.md#counting-once) |
| `Exporter::push` and `LinkBooking::of`, a second way to book | now in the test kit |
| The time limit for a copy at the next tap, and three conditions on copies | [Queues and handovers](queues-and-handovers.md) |
| The console's own parser of times | [The console's search](console-search.md) |

**The aim of no more code was missed.** The Rust under `crates/*/src`, without test modules, has 54,514 lines at 0209a84 and 56,920 at
47afa8c. The commits on links, reports, bookings, the console and handovers added 742 of those 2,406, and the rest is deadlines and gaps.
Of the 742, links have 126: following a route change took more than the handshakes gave back.
