# Sides at the nearest tap

## Problem

Each direction is timed at the tap that shows it first. With taps in series those are the two outermost, so each side held half of the way between them.
A model that tried 0.8.0 as an operator found two groups behind the same 10 ms access line, with client's sides of 21.5 and 10.8 ms.

## Options

The figures are from one capture of real Linux TCP past two or three taps, across a backbone of 10 ms with a few milliseconds of jitter.
They are of the 22 connections with two taps whose server is beside the last one, a few tens of microseconds away.

| Option | Client's side, median | Server's side: least, median, most | Null |
|---|--:|--:|--:|
| 0.8.0 | 21.6 ms | 10.3, 10.5, 14.2 ms | 0 |
| [Take off the quickest probe's time](experiments/sides-by-quickest-probe.patch) | 11.0 ms | 0, 0.133, 10.4 ms | 1 |
| **Time the sampled segment's own copy** | 10.8 ms | 0.007, 0.018, 0.050 ms | 0 |

I built the first because it touches neither the trains nor the half-open state, and it passed all scripted tests, which had no jitter.
But a short connection has one probe and several samples, so it takes a slow passage off a quick sample. On a connection with three taps it gave 9.2 ms and null, where the packets show 10.4 ms and 13 µs.

The second notes when the timed segment passes the tap with the lowest TTL. A train looks that copy up before each packet that it times.
Most servers' sides come from the handshake, so the half-open state keeps the SYN's passage, and grew from 40 to 44 bytes. It had no spare bits, and a lone SYN still takes 12.
The first option does better if a clock is wrong by more than the way between the taps. Such a clock puts effects before their causes, and is corrected.

## Two smaller changes

- Echoes timed a sender's side only after its first 16,000 bytes, so a rise before that was missed. That rule is gone, and with it the trains' count of bytes at each sample.
- If a first SYN was lost between two taps and the second tap's clock was early, the first kept timing the direction. Every answer was then stamped before its data, and the connection had no round trip.
  Now the tap that first shows the retry takes over. Judging an early answer against the timing tap's own position would also do, but costs every train.
