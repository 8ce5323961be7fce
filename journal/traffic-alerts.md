# Traffic metrics and alerts

All 21 rules were about crosstap itself, so a lossy link or a SYN flood fired nothing.

| Question | Chosen | Rejected |
|---|---|---|
| Who exports | The console, from the reports' own cells: one minute's summary, and 15 before it for dead links | Nodes: each sees only its shards, and a failover counts again. Calling `report` for each kind and scope: 18 readings a scrape |
| Counters or gauges | Gauges of one minute | Counters: bookings revise earlier minutes and can be negative, and a counter cannot be unknown |
| When a minute is finished | When the leader's sample is 19 s past it | The wall clock: while the cluster waits for a tap, a half-written minute would read as a drop |
| Established connections | Each row stores their paths, partial counts, packets and bytes as well | `packets` less `handshake_packets`: retries are moved to the attempt's first minute and their packets are not, so an answered flood would skew both minutes. A second set of tables: twice the cost, for sums that attempts never touch |
| The loss threshold | 1.5%, by three standard deviations | 1%, the first guess: the generator's background loss (`pair-loss=0`) gave single link-minutes of 1.07% and 1.48% |
| Floods and handshakes | Against the last hour's median | Fixed shares: 91% of healthy generated attempts fail |
| Prometheus's login | The console's password | An open `/metrics`: it would be the one page without a guard, and shows the network's map |

## Measured

Prometheus 2.42 scraping every 15 s, three nodes on loopback, a development build, one run each. Generated traffic is `carrier,taps=8,pps=20k`.
Real TCP is 16 paced uploads through a TUN relay between two taps.

| Traffic | Event | Fired after |
|---|---|---|
| generated | `pair-loss=2%` from the start | `LinkLoss` 124 s, on both directions of that pair alone. The thinner direction ended again while still lossy |
| generated | 2,000 spoofed SYNs/s for 30 s, half answered | `SynFlood` and `HandshakesFailing` 94 s, for all taps; no RTT or asymmetry alert |
| generated | all nodes killed | `TrafficFiguresStale` 220 s |
| generated | healthy for 30 minutes; two nodes killed in turn, one the leader; an agent of two taps down for 5 s and for 45 s | nothing |
| real TCP | 2% loss from second 10 of a minute | `LinkLoss` 154 s. The first minute read 1.66% and did not fire; the second 2.01% |
| real TCP | RTT from 5.5 to 60 ms | `RttRise` 194 s |
| real TCP | 100% loss | `LinkDead` 64 s |

`AsymmetryChanged` has fired only under promtool. After the 45 s gap, the two taps and the total were not whole (the total for 13 minutes), since
over a tenth of their packets were still left out. Their links kept their loss ratios.

That was traced with `carrier,taps=8,pps=10k,duration=480s`, with 45 s cut from two taps. A connection that went on through the gap came back with numbers far from its dormant ones,
and was opened as `ambiguous`. Bookings judge gaps by period, but that mark holds for life. Such a record is no longer `ambiguous` if its own tap has had a gap, which marks it anyway.
The packets left out in the six minutes after the gap fell from 57,753, 39,869, 39,776, 39,148, 32,763 and 27,127 to 15,658 and then none.
Letting later periods ignore `ambiguous` was rejected: its other causes do spoil later counts.

`analyze` on `carrier,taps=140,pps=60k,packets=30,duration=150s`:
- `--established` equals DuckDB on the records in connections, packets, bytes and retransmissions. It has 14,874 asymmetric connections for 14,876.
- CPU, alternately on a busy machine: 12.8, 13.1 and 12.4 s before, and 11.9, 13.0 and 13.1 s after. `bench` was not run.
- Summaries grew from 3.4 to 4.5 MB, beside 17 MB of records.
- A scrape has 4,893 series, and takes 80 ms, or 3 ms from the cache.

Net lines: +500 of source, +120 of rules, +450 of tests.
