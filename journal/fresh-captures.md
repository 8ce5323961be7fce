# Does the inference hold on captures that it was not tuned to?

## Problem
`crates/tcp` was developed against 13 lab scenarios, all with round trips of 15 to 44 ms and one draw of losses. The target
is exact connections and bytes, and errors of at most 6% or 12 segments in each scenario, on any captures of those kinds.

## Method
`tools/accuracy/fresh-captures` runs Linux TCP between network namespaces through a logging relay: 19 scenarios in 30 s, in the
lab's format. Four sets were used to find and fix faults. Three more were made afterwards and scored once; their figures are
in [the results](accuracy-results.md). In those, the relay's count of resent bytes equals the client kernel's for 10,754
of 10,755 sockets. One truth was corrected after scoring: NAT had moved a live connection to another port, crosstap rightly
made a `midstream` record, and the maker now gives it a row.

| the three final sets | before | after |
|---|--:|--:|
| scenario runs that miss a target, of 57 | 10 | 8 |
| wrong bytes, of 1.4 G | 9,992 | 345 |
| retransmission error, of 16,167 | 389 | 306 |
| reordering error, of 2,167 | 211 | 43 |
| RTT close under spraying | 72 to 82% | 83 to 90% |

Connections were right from the start. Loss after the tap, series, clock offsets and one-way captures held unchanged.

## Faults found
| fault | cause | fix |
|---|---|---|
| Bytes lost, in IPv6 without timestamps | A segment and its retransmission within 1 ms have the same headers, and passed for a mirror's copies | Behind the edge of a stream with disorder, a pair proves no mirror. The first pair of a direction that has had no copies is let through. A known mirror shows each segment a fixed number of times. |
| The same at a route change and under spraying | One echo at a new tap passed for taps in series | If nothing bears it out by the end, it was a retransmission. |
| A SYN-ACK resent over another route proved a series | The compact state measured its age from the other side's last packet | It is measured from that side's own. |
| Overtaken originals counted as retransmissions on short paths | Every repeat was a retransmission, and 3/4 of 1 ms is no margin | An older timestamp or IP ID marks the original. So does the opener's own timestamp, over 1 ms late. |
| Overtaken retransmissions were not `reordered` | A segment had one cause | It can have both. |
| A mirror was found late if the SYN was missed | Bare ACKs without an IP ID were never evidence | The direction's first one is. |
| In generated traffic, one retransmission went to the previous connection on its ports | It lay nearer to that one's numbers than to its own stream's edge | A segment that starts at the receiver's ACK fits exactly. |

## Losses that leave no hole
With random loss before the tap, 3 to 8% of retransmissions are neither a repeat nor a hole fill, so the limit of 6% is a
matter of luck. Candidate rules ran on the relay's logs of two sets. The pairs are right and wrong calls, outside spraying.

| rule for a segment that comes in sequence | right | wrong |
|---|--:|--:|
| after a silence as long as a timeout | 48 | 5,823 |
| the same, FINs only | 21 | 662 |
| after a silence, and the segment before had no PSH | 21 | 61 |
| its IP ID skips | 25 | 517 |
| and it acknowledges nothing new | 23 | 449 |
| **and it ends a silence of over a round trip** | 23 | 2 |

The last was built, with a longer silence and guards against shared counters. It finds 7 of the lab's 22 and 12 of the final
sets' 95. It costs the short cut one comparison: 22.5 against 22.8 ns a packet, in two runs each of `--example cost`. It was
wrong twice on the way. A merged frame uses up several IDs, which a GRO capture showed. And after reordering the latest ID
is not the highest: about 150 false retransmissions in a generated run, and none in the captures. That run's error now
falls by exactly the 525 that are added. The generator's "against evident" line counts these finds as errors.

## Loss after the tap that never happened
`lost_after_tap` was 251 for a truth of 0 behind a full queue, and 211 for 0 when that was run again. Sorted by error, the
worst 20 directions of three new sets all had a client without SACK. After a timeout such a sender goes back to the
acknowledgement and resends all that follows it. The receiver holds most of that already and has no way to say so, so the repeats
were neither acknowledged nor reported by a D-SACK, and all that remained was called loss.

Without SACK the one segment known to be missing is that at the acknowledgement. Any other repeat now stays in `retransmissions`
and is put nowhere else: it is not known to be spurious either. A receiver lacks SACK if it has sent a duplicate ACK and never one with
a SACK block. The errors are in `lost_after_tap`:

| a repeat is no loss, without SACK, if it is not at the ACK and... | lab, of 1,353 | seeds 11 to 13, of 6,895 |
|---|--:|--:|
| never (before) | 94 | 1,716 |
| it carries on from the last retransmission, with no new data between | 69 | 541 |
| the same, unless a round trip's silence came first | 68 | 510 |
| it carries on, or lies beyond the ACK | 69 | 485 |
| **it carries on, or both sides' times are positive, so that the ACK is of the same moment** | 69 | 355 |
| the same, counted only after the first duplicate ACK (**built**) | 69 | 361 |

The last row costs six segments and keeps connections with a little loss off the heap. Seeds 21 to 23 were made afterwards and scored
once: 1,079 of 7,123 before and 287 after, and behind the full queue 149 and 3 for a truth of 0. No other column changed, in the lab,
`variants`, the public captures or these sets. Every row of `variants` improved. Of four generated profiles three are the same, and one
went from 3,990 to 3,992 of 87,129. The short cut takes 23.8 ns a packet before and after.

The price is an undercount: a segment that really was lost, and is resent before the ACK reaches it, is left out. With clocks 180 ms
apart one direction has 16 for 33, where it had 262. Counting it would take a list of the resent ranges. A first version subtracted
these repeats on top of the spurious ones, and gave 0 for 57 behind a mirror, because a following lane counts the same segments under
the other name.

## Wrong guesses
- The lane that leads a series seemed safe for the test of older timestamps. With a clock 120 ms early and loss between
  the taps it was not, and reported reordering that never happened. That test and the lost tails are left to directions
  at one tap.
- Refusing every mirror copy behind the edge made `variants` worse, 379 against 302 kB of wrong bytes. It is 207 kB now.

## What still fails
- **Random loss before the tap:** 4.7, 7.5 and 2.6% in the final sets. Of the 95 traceless retransmissions, 37 are in IPv6, which
  has no ID, and 24 are SYNs or SYN-ACKs. A resent SYN-ACK echoes the first SYN's timestamp, but the 36-byte state has no room
  for one.
- **NAT port reuse:** 15, 11 and 16 against a limit of 12. All are SYNs that NAT gave another port when they were repeated.
  Their timestamp and IP ID start at random, so one SYN says nothing. Only the same ISN on another 4-tuple betrays them, and
  that tuple is in another shard. With loss as well, two of three runs miss.
- **Spraying:** short connections often have no RTT. Timing across two taps would give one, but not free of clock offset.
  Six later sets, made three at a time on a busy machine, had only 68 to 82% close, and 90 to 100% without spraying or loss. Of 1,200
  connections 153 had no RTT, 93 a high one and 15 a low one. Long transfers have none too: the quiet side sends about three segments,
  and each is timed only if it and its ACK both cross the timing taps. Minima for each pair of taps would help, at the cost of more state.
- **Short paths with neither IDs nor timestamps:** two of the four first sets had 29 of 310 and 46 of 283 wrong in `reordered`,
  mostly there. Round trips of microseconds have only a hand-built test: the relay cannot go below about 1 ms.
- **`lost_after_tap`** is still too high where the other direction is unseen (42 for 11 in one lab connection without SACK) and
  under spraying (38 wrong of 103 in the worst run). One sprayed connection with SACK had 24 for 6 and no D-SACK; it was not traced.
- **RTT on a stalling host:** one of the first sets was made while the machine was saturated, and seven scenarios had only 66 to
  89% of RTTs close. The kernel takes its minimum over far more samples than one probe for each direction gives.
