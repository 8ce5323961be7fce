# From an alert to the customers: a trial

A model that had written none of the code tried the alerts, the console and the reports from the README, the pages that it links to and `--help`.
It read the source only after it had explained a customer's loss, to make the fixes below. Each trial ran once, on 2027-01-08, on a busy shared machine.
The binary was a release build of cee5eba1 with unfinished changes to idle links, so of no exact commit. Prometheus was real, with the shipped rules and scrapes every 15 s.

## Real TCP

Four network namespaces stood in a row: clients, edge, core and server. `tc mirred` fed two live taps, with names of 44 and 46 characters, for three nodes. Offloads were off.
Six clients, three of them on IPv6, each had one endless download at 1.12 Mbit/s and fetched 20 kB every 1.2 s.
nftables dropped and counted packets between the taps. The kernel had no netem, so a relay added 10 ms on the server's side and 20 ms on the clients', or 80 ms for one client.

| fault | began | alert | after |
|---|---|---|---|
| 2% loss towards the clients, by accident, on about 20 s of traffic | 16:26:15 | none: the worst minute had 0.7% | |
| 2% loss towards the clients | 16:29:15 | `LinkLoss`, with the link and 2.046% | **135 s** |
| 30,000 spoofed SYNs in 30 s, over a /20 | 16:32:07 | `SynFlood`, `HandshakesFailing` | 83 s |
| 50 ms more on the server's side | 16:33:55 | `RttRise` | 185 s |
| everything dropped | 16:41:34 | `LinkDead`, `HandshakesFailing` | 56 s |
| the console stopped | 16:44:50 | `TrafficFiguresStale` | 129 s |

A start at second 15 is about the worst, since that minute stays just under the threshold. `AsymmetryChanged` was not provoked.
Before 16:27 the relay spoiled checksums by mistake, and all traffic stalled for about 100 s. No alert fired: it was in the first three minutes, which have no usual figure.

The loss alert's link opened a page with the link, its worst minute, the rise at 16:29 and all six clients. Two clicks more explained an open download in plain words.
In Chromium at 1,280 pixels, the overview and the pages of links and connections did not scroll sideways.

| figure | crosstap | truth |
|---|---|---|
| lost on the link, in both spells | 2,523 | 2,528 packets of over 100 bytes, and 80 smaller ones, bare ACKs included |
| by client | 416, 392, 442, 420, 445, 431 | 412, 393, 443, 419, 438, 423, and 9 to 16 smaller ones each |
| one open download | 385 lost, 1.12 Mbit/s, sides of 20.1 and 10.1 ms | 385 retransmissions by `ss`, 1.12 Mbit/s, 20 and 10 ms |
| RTT, median and 90th percentile | 31.7 and 94.2 ms | about 31 and 91 ms |
| the client's side, and the server's | 19.5 and 77.8 ms; 10.8 ms for both | 20 and 80 ms; 10 ms, plus the relay's own time |
| `handshakes --by prefix` | one row, the /20, with 30,000 | the same |
| `--compare 2m` on the link | 2.046%, earlier 0% | 2%, earlier 0% |
| a minute's connections `--by asn` | 150, 100, 49 | about 150, 100, 50 |
| `dead_since` | 16:41:34 | the same |

A bad table of autonomous systems was refused with its line, and the old one stayed. A good one was in use on all nodes within 8 s, and moved one client to its new system.
With `--user-header`, no name, an empty one or two got 403, and no password 401. `/metrics` needed no name, and all four look-ups were logged with theirs.

## Thirty healthy minutes

Three nodes took `carrier,taps=14,pps=30k,pair-loss=0%` live from 16:24:25 to 16:54:32, which was 47 M packets. The leader was killed at 16:34:24 and started again 90 s later.
One tap's agent was stopped at 16:41:54, for 5 s.

**No alert of any kind fired**, and no record was late. The only traffic alert that was ever pending was `TrafficFiguresStale`, at the start.
All 121 scrapes of the console succeeded, and its minute changed 29 times. The total was not whole in two minutes. At the end there were 764 traffic series, with a loss ratio for 58 links.
All 15 watched rows had usual figures for handshakes and RTT, but only two had enough connections for asymmetry. Of the links that lost 20 segments in a minute, the worst reached 81% of its threshold.

## Faults found

Fixed:

- A client with one open download showed up to 7 as open, since nodes hold closed connections for the idle timeout.
- The flood's alert led to a page that could not name its minute. The overview now has a chart of handshakes.
- The search cut off an IPv6 address, and a link's three rankings ran into each other.

Fixed afterwards, with tests, and not tried with real TCP again:

- The table of connections had the same order of taps for both directions, and its payload included retransmissions: 21.4 kB for 20 kB.
- A flood fired two alerts for each tap and two for the total. It now fires one.
- The fields for a link cut off long names. This one was checked only in a screenshot.
- `--compare` without `--from` spoke of 1970, and a bad prefix in a table of systems gave "…/8?; write…".
- After a tap's gap, a paragraph of caveats headed the page. It now follows the figures.

Limits:

- **A download under way missed a rise on the server's side.** With 50 ms more for half of its life, its mean stayed at 30.7 ms. New connections fired the alert.
  Its client sent nothing to time, so only echoes bound that side, and an echo after a pause bounds nothing. In a script, a rise of 50 ms shows as 48, 40 and 0 ms with pauses of 2, 10 and 100 ms,
  at split taps and in series. The trial's capture was not kept, so that its pacing was the cause is inferred. A delay towards a paused sender changes no header or time at the taps.
  One from it could be read from the drift of its timestamps, which needs more state for each direction and was not built. The record in plain words now says this.
- After a tap's gap of 2 to 6 s, the asymmetry of every range that holds it has a lower bound of 0%, since a gap can hide any number of connections. The console now gives only the upper bound then.
- A record has the order of its taps only where something was lost between them. The tracker knows more, but that needs a new column. The summaries' links do not help: a symmetric route has both directions' links.
