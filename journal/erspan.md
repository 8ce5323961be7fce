# ERSPAN's sequence numbers and timestamps

## Problem
The network between a switch and the collector reordered and delayed frames, and that was booked to TCP. Two made-up captures gave 6 reordered segments for none, and a
handshake of 34 ms for 42 ms.

## Design
`slice/src/feed/mirror_order.rs` holds parsed packets for half a second, and lets them go by session and number. It is in the feed, which files, pipes, interfaces, `analyze`
and agents share. The switch's clock gives only each frame's delay beyond the fastest one, so its origin and its wraps do not matter, and taps' clocks stay comparable.

| option | outcome |
|---|---|
| A gap at each number out of order | It needs no buffer, but a mirror that reorders at all would have no usable record. |
| Rewrite timestamps in the capture reader, and use its sorter | Interfaces and live pipes have no sorter, and the reader does not know which tunnels are named. |
| Hold only while a number is missing | A late first frame shows only by a later, faster one. And plain packets must wait too, to keep the tap's time order. |
| The switch's time for every frame | A unit of 100 µs would coarsen RTTs that the capture has to the microsecond. |
| The switch's time only for late frames | Tried: 42,040 µs for 42,000, since one end of the sample was rounded and the other was not. |
| The capture's time until a frame is late by a unit, and then the switch's for all | Chosen: 42,000. |
| The least delay of a sliding window | It steps by the drift of a whole window. The fastest frame is kept instead, and ages by 0.2 ms a second. |

A missing number is a gap, like a drop that a capture reports. A switch may leave the number or the timestamp constant, so both must move to be believed, and the clock must keep
pace within a factor of four.

## Result and cost
696,178 generated packets of 17,142 connections, of which a quarter were delayed by up to 3 ms. CPU is that of `analyze --threads 1`, three runs on a busy machine.

| mirror | release | reordered | retransmissions | RTT samples | CPU, s |
|---|---|--:|--:|--:|--:|
| none: the packets as they were | both | 685 | 3,985 | 21,127 | 0.31–0.50 |
| type II | 0.6.0 | 63,645 | 3,983 | 10,838 | 0.59–0.71 |
| | new | 685 | 3,981 | 4,545 | 0.73–1.01 |
| type III, 100 ns | 0.6.0 | 63,737 | 3,995 | 10,614 | 0.41–0.60 |
| | new | 685 | 3,985 | 21,127 | 0.69–1.00 |

With type III every record equals the undelayed one. The two files that do this have 388 lines.

## Not known
No real switch's mirror was at hand: every test is of made-up frames. Several counters under one session ID are provided for by reasoning, at the cost of one gap for each.

## Tests
`tunnels::erspan` in `crates/cli`.
