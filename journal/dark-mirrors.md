# Gaps that only the frames show

## Problem
A mirror session that is removed leaves the carrier up and every counter at zero. With one of two taps dark for 20 s, 398 records were
whole and `one_way`. A false gap is costly too: it makes every record in the cluster partial, and on a tap that stays quiet it never ends.

## Which silence is darkness
`experiments/dark-rules.rs` runs each rule over generated traffic, whose 140 taps are skewed and, at these rates, bursty. It counts false
gaps, and then the taps on which an outage of 20 s is found.

| a silence of 1 s or more after | `carrier` 40k/s, 10 min | `nat` 20k/s, 5 min | `silences` |
|---|---|---|---|
| 100 frames in a second | 32 false, 72 found | 415, 45 | 27, 14 |
| 3 s without a pause of 0.3 s | 2, 120 | 256, 41 | 16, 35 |
| that, and 5 connections in the last 256 packets | 1, 118 | 2, 27 | 0, 35 |
| that, and 5 in the last second | 0, 107 | 3, 30 | 0, 35 |
| that, and 8 in the last second | 0, 71 | 0, 20 | 0, 31 |
| that, and 5 in the last 0.3 s | 0, 86 | 0, 15 | 0, 21 |
| **that, and either of the last two** | 0, 89 | 0, 21 | 0, 32 |

The rules with connections also ask that one is still open, and that a silence under 3 s is ten times the longest pause. On four other
seeds and profiles, 222 hours of taps in all, the first two rules gave 1,144 and 669 false gaps, and the chosen one none. At 200k
packets/s it finds all 140 outages, also those of 2 s. The taps that it misses have a few connections at a time. No public capture's
records changed.

Rates mislead because one transfer is fast and steady, and then ends. We first counted connections in a ring of the last 256 packets.
A burst of one connection fills that, so it missed 3 of 140 taps at 200k packets/s. A table of 256 last times, by hash, has no such
blind spot. It takes about 3 ns a packet: `tap_speed` gave medians of 72 and 75 ns in five runs each, on a busy machine where runs
differed by more than that. Generated feeds cannot go dark and are not watched, so `bench` does not include it.

One connection must be open so that a test whose transfers all finish is quiet. One that is stopped in mid-flight looks dark, and is.

## What the watermark may pass
The tap knows only seconds after its last frame. There were two ways, of which we built the second.

- **Go on, and date the gap back.** A record closes when the watermark is `idle-timeout` past its last packet. Those that close in these
  seconds would be whole, though their next packet may be in the darkness.
- **Hold the watermark at the last frame.** Nothing closes until the tap knows. The wait comes out of the records' deadline, so it must be
  short, and 3 s is thereby also the longest that a drained link's first control frame is waited for.

Batches and `analyze` move on only with a TCP packet or an explicit advance, so a verdict can wait for the next packet at no cost. That
tells a short darkness, after which TCP goes on, from a drained link's first hello. The rule sits where frames are parsed, which files and
live feeds share.

## The host's own frames
The real-TCP test demanded a gap of the tap behind its dead link, and one run had none. We first gave that tap hellos and dropped the
demand. The same test later passed with the demand, so the cause was in its timing. Linux sends router solicitations on an interface that
is up: on six idle ones at about 0, 4, 12, 26 to 32 and 56 to 67 s. The test's faults begin after about 30 s. A packet socket shows what
the host sends too, so one of those within 3 s of the death passed for a drained link's hello. The failed run's frames were not kept, so
this is inferred from the times.

That broke the promise on any mirror port with IPv6 or an LLDP daemon: the host's next frame ended the gap, and a tap that is not busy
never goes dark again. The capture now leaves out what the host itself sends unless it may hold TCP (c4dc1d5). Leaving out all of it
would end captures on a server's or router's own interface. An Ethernet pcap does not say which way a frame went, so files and pipes
[go by the kind of frame](bugs/hosts-own-frames.md).

## Truncated frames
A frame that is cut before its TCP header ends may be anyone's, so it is a gap of its tap. With one tap cutting IPv6 at 64 bytes, the 300
wrong records are partial, and so are the 600 right ones beside them. Marking by key would spare those where the ports were captured, but
needs a new kind of entry in slices, for a fault that the operator can mend.

The parser also called a frame truncated if a whole datagram ended within a tunnel's header. Any stray UDP to port 4789 would then have been a
gap, so that is now `malformed`. A forged tunnel packet whose inner IP header claims more than follows still makes one: mirrors that cut what
they tunnel look the same.
