# What got in an operator's way

A model tried 0.8.0 as a carrier's operator would, and listed what slowed it down. These are the choices that were not obvious.

## The first screen
Six live taps that start together are each missing for 2 s, and connections that begin in the next 18 s are partial. After three minutes that was still 12% of the packets,
so the overview had six warnings and four unknown rates. Asymmetry's upper bound stays at 100% for as long as the start is in the range.

| Option | Verdict |
|---|---|
| Do not call the start a gap | No. Those records can lack packets, so the third promise needs their mark |
| Begin the default range after the start | No. A search would then miss connections without saying so |
| After any gap, give the rates since then | No. It would hide a fault behind a good figure |
| **If all taps were missing for at most 30 s at the sink's start and never since, give the four rates from the first clear minute, and say so** | Chosen. Counts, charts and "Left out" still cover everything |

## Times without a day
`--from 23:50 --to 00:10` and a pasted "2027-01-15 08:01 to 08:03" both need the end to follow the beginning, so the two are read together. The command line counts
back from the present. The console counts back from the sink's latest minute, because it prints such times for recorded traffic too.

## Groups and systems in `records`
Records name neither, and a group is what longer prefixes leave of its own, so it is no list of `--address`. The rows are filtered as they are printed, by today's lists.
That leaves the wire and ClickHouse's queries alone, and uses no index.

## The order of taps in `--explain`
Links cannot give it, since two taps in series are a link each way. `rtt_taps` can: the tap that first showed the SYN is nearer to the client than the one that first showed
its answer, and no offset between clocks swaps them. Of three taps or more it orders only those two. In a live lab, 2,454 of the 2,834 directions with several taps got an order.

## Not done: a loss rate without ACKs
`retransmitted_pct` is of all packets. Only a direction with several taps counts its data segments, and summaries hold no retransmitted bytes. Either would add a
number to every connection's baseline and to every row of the summaries. Links have `lost_pct`, and records have `retransmitted_bytes`.
