# Telling copies from retransmissions

## Problem
A fifth of all directions cross several taps, and a mirror port may deliver each packet twice. On the lab captures that
inflates tshark's and tcptrace's retransmissions more than 50 times. Two taps' clocks may be 500 ms apart, so a whole
short connection can pass at one tap before the other shows its SYN, and the downstream tap may be the early one.

## Options
**Fingerprints** (`experiments/copy-fingerprints`): a table for each shard, of every packet of the last 600 ms. It must
hold all packets, because nobody knows yet which direction will have copies. What survives is analysed as one stream.

**Lanes** (`crates/tcp/src/lanes`): sequence state for each tap and TTL, made when the second one appears. Lanes in series
each classify their own stream, and the direction takes the highest of each count. Lanes in parallel are analysed as a
union. A small score of echoed bytes says which it is.

Both ran on four lossy lab scenarios, altered as `crosstap-accuracy variants` does, at clock offsets of 0, -25 and ±250 ms.
Each cell is the summed absolute error with lanes, then with fingerprints. About 90 of the retransmission errors are
tail losses that no headers show.

| change | packets (of 0.6 to 0.8 M) | bytes | retransmissions (of 5,236 to 6,384) | reordered (of 2,608) |
|---|--:|--:|--:|--:|
| clocks only | 0 / 0 | 0 / 0 | 89 / 364 | 18 / 248 |
| a second tap in series | 0 / 1,168 | 0 / 2,896 | 88 / 90 | 17 / 20 |
| which merges frames | 0 / 120,911 | 0 / 599 M | 88 / 418,181 | 17 / 20 |
| which misses 2% | 1,875 / 1,129 | 1,448 / 2,896 | 101 / 1,079 | 20 / 3,260 |
| route change | 4 / 0 | 0 / 0 | 100 / 771 | 26 / 458 |
| spraying | 990 / 985 | 37,552 / 311,040 | 292 / 34,796 | 418 / 81,153 |
| mirror, same TTL | 2 / 135,520 | 0 / 0 | 90 / 364 | 18 / 248 |

| cost, on a busy machine | lanes | fingerprints |
|---|---|---|
| time | 13 ns more a packet, in connections with several taps only | 83 ns for every packet, without prefetching |
| memory | 144 B for each direction with two taps: about 58 B a connection | 8.2 MB a shard at full load: 210 B a connection |
| commit | about 45 B for each such direction | the table would have to be committed or rebuilt |

## Choice
Lanes. The fingerprints' large errors are not mismatches. They come from what follows: once copies are gone, the survivors
of two clocks look like one badly reordered stream, and merged frames match nothing. Repairing that takes sequence state
for each tap, and then the table adds little. It is better only at counting bare ACKs when both taps miss packets. It
also cannot place loss between taps, which with lanes is one subtraction: repeats upstream less repeats downstream.
The prototype does not learn how often a mirror repeats, which explains its last row; the product does.

Fingerprints remain where they are cheap: the latest packet's print in each lane, and a short list that only a direction
with same-TTL copies gets.

## What went wrong on the way
- An older IP ID within 1 ms was taken as proof of an interleaved mirror copy. An overtaken segment has one too: 544
  packets vanished from a generated run, and left gaps. The segment being timed for RTT now serves instead, also in IPv6.
- A 16-bit print was used to search the mirror's list. In two lab scenarios a collision turned new data into a copy.
- "Sent later, by its IP ID" was checked against the direction's latest packet. After one wrong call that packet was the
  follower's own, so every later copy confirmed the mistake: 3,292 retransmission errors against 250. The variants showed it;
  the 13 plain scenarios did not.
- The first idea was to analyse only the upstream tap. With an early downstream clock, nobody knows yet that there is one.
- A capture that starts in mid-connection has no SYN to echo. 33,727 bare ACKs of a skewed generated run were counted
  twice, until a lane that joins ahead left its first packet as a witness. Then 1,917 were.

## Late and merged copies
ea96e91 found a mirror only if a copy came straight after its original, with the same bounds. Keeping a list of recent packets for
every direction is the fingerprints' cost again. But however late a mirror is, its first copy repeats the direction's *first* packet,
which takes no list. 41b0457 starts the list from that, and matches frames that offload merged by their bytes. A direction of bare
ACKs has no bytes to show twice, so taps in series are proved there by an ACK that moved it on and reached both.

Those rules passed their scripts and still failed on real traffic. With the lab captures mirrored 1 to 49 ms late (5a2efd3), the error
in retransmissions was 57,501 of 17,339. Most of it was at taps in series: the compact state keeps one TTL, so a SYN's copy was compared
with the other tap's and the mirror passed for a router. Some more followed a resent SYN, after which a second SYN-ACK was no evidence.
6fcc10d mends both, and leaves 37,247, mostly where the server's tap has an early clock. Its first version assumed a mirror of bare
senders too, and the `variants` showed 11,520 wrong bytes where there had been none.

With an early clock, the server's data ends the compact state before the SYN's copy comes, and the SYN's headers are forgotten by then. A
SYN that repeats within 50 ms, after the server has gone on, is now a copy. That leaves 4,524, which were not traced.

## Tracing the rest (155a91a, 23943c5)
Sorting the variants' errors by connection showed that six connections held most of the 4,524. In each, the first packet's copy had
come and had not been believed, and nothing later could find the mirror.

| cause | rule now |
|---|---|
| A SYN-ACK's copy after a retried SYN looks like the server's own retry. | It counts as one, and is taken back if the next packet comes twice too. |
| The SYN-ACK was missed, and the first packet is a pure ACK with the same acknowledgement as the data. | Later data shows it to be old as well as a later acknowledgement does. |
| A bare SYN's copy among two taps passed for a router's. | It makes the next repeat evidence. |
| A bare SYN's retry came twice as well, and the first doubt had been forgotten. | The second pair proves the mirror. |
| A frame was merged from a copy and a segment that filled a hole, and so counted as wholly unseen. | Its head is a copy up to the hole. |

| error in retransmissions | before | after | in bytes, before | after |
|---|--:|--:|--:|--:|
| no mirror (tail losses), of 19,404 | 169 | 169 | 0 | 0 |
| mirror | 491 | 189 | 203,374 | 27,871 |
| merged by GRO, of 17,339 | 1,364 | 211 | 1,036,300 | 0 |
| 1 to 49 ms late, of 17,339 | 4,524 | 398 | 5,348,795 | 96,490 |

The wrong guess was that merging needed a better matcher: all of that error was one test for holes. Taking any repeat with an old IP ID for
a copy was not built, because some stacks retransmit with the old ID. Nor was trusting the other direction's mirror, which only the variants guarantee.

## Reordering under spraying
The count missed 619 of 4,562, since an inversion between two taps is never counted. Counting those as `unclassified` would report half of
all segments. `reordered` is now null once a tap fills a hole in its own order without carrying on from its last segment, as an old tap after a route change would.
That is 10,563 directions of the sprayed variants and 17 of the route changes. The error in the rest is 22. The scorer leaves nulls out.

## Lost tails in generated traffic
The generator's retransmission error is 4,270 of 33,412 where ea96e91 had 3,990, and 2,606 against 2,326 in `lost_before_tap`
(`carrier,seed=7406,duration=10s,taps=14,pps=400k`). The difference is `midstream` directions whose IP IDs skip after a silence. Without a SYN, nothing shows
that the counter is the connection's own, and a quiet host's shared counter skips in just the same way. The generator has no such host, so guessing scores
better there. They stay `unclassified`, now each of them and not only the first.

## A SYN that a NAT gives another port
Six of the nine errors in the lab's `nat-port-reuse` have their first SYN in the capture, on another port, and so usually in another shard. Only a table
of all recent SYNs at the tap could join them, at a look-up for every SYN of a flood. It was not built. The two records share `client_ip` and `client_isn`.
