# A flood on one pair of ports

## The problem
Four seconds of 3 M random ACKs a second on one key wedged its shard, and the leader fenced healthy nodes 14 times in two minutes. An [earlier fix](bugs/s1-flood-on-one-key.md)
had made such a packet cheaper, but each still became a record. One batch took longer than the stall rule allows, and each new owner began it again.

## In the tracker: count, and infer nothing
| Option | Verdict |
|---|---|
| Ask fewer siblings about each packet | That was the earlier fix. Opening, closing and exporting a record for each packet is most of the cost that it left |
| Meter the work for each key | Not built. The meter is state that a failover loses, and it would make records depend on which packets the fast path takes |
| **Turn one of the key's connections into a counter** | Chosen. Its triggers follow from the open connections alone, so any plan of commits and failovers gives the same records |

There are two triggers. The key is full of connections that have overflowed and are active, which random numbers cause within 65 packets. Or a connection fails the review that it gets every
4,096 sightings, which catches floods that fit it. The rule that asked only the newest four is gone.

User CPU seconds for 1 M packets in one second, with `analyze --threads 1 --out`. These are single runs on a busy machine. As many packets of `carrier` traffic took 0.10 s.

| flood | 0.6.0 | now | records, before and now |
|---|--:|--:|--:|
| random SYNs | 1.34 | 0.11 | 1,000,000 and 65 |
| random ACKs | 2.58 | 0.09 | 999,995 and 65 |
| random data with random TTLs | 2.50 | 0.10 | 999,999 and 65 |
| random flags, both ways | 2.56 | 0.04 | 799,513 and 65 |
| one SYN with random TTLs | 0.31 | 0.12 | 1 |
| one segment, repeated | 0.30 | 0.07 | 1 |
| data within the window | 0.46 | 0.06 | 1 |
| the same with random TTLs | 0.72 | 0.07 | 1 |
| every other segment of a stream | 0.41 | 0.31 | 1 |

The last looks like a sampled mirror, and is only found once it has run 2 GiB ahead of its ACKs.

**Wrong guess.** "Over half of the sightings are retransmissions" missed the SYN with many TTLs, half of whose sightings pass for copies. The rule now compares sightings with new packets.

**A bound alone was too little.** One burst of loss can leave a real transfer with over 4,096 holes. At over 100,000 packets a second it then had null counts, and each pause of
250 ms began another record. So a bound now counts only if the connection is not orderly: it has under one answer for 256 packets, or over one packet in eight is lost or out of order.
Both limits are reasoned, not fitted. All eight forged floods of the tests are still found. A forger who keeps within the limits gains little, since one who passes no bound was never found.

**Costs.** A fast transfer that has passed a bound still counts as a flood if only one direction is seen.
The rate is a mean since the key's oldest open connection began, so a storm of repeats in an old connection was found late. [After a long transfer it still is.](bugs/storm-in-an-old-connection.md) A recent rate would need the time and the counts of the
last review in every connection's state. The booking's baseline has such counts, but then records would depend on where the booking periods fall. Random ACKs that fit a connection are never found.

## In the cluster: wait, and do not pass it round
For what the tracker misses, a worker's thread tells its node before and after a batch of 50,000 packets or more. A batch that has taken a second excuses the node's commit,
for 5 s plus 10 µs a packet. A counter inside the tracker would show true progress, but an allowance needs nothing on the packet's path, and it bounds a real hang too.
A batch that outlasts it on two nodes stops its shard, as a panic does. Unit tests cover these rules. No real process has been made to hang, and the simulator does not play large batches.

## Results
Five nodes with four workers each, beside 30,000 ordinary packets a second, for a flood of 60 s. Each is one run, on nine cores or six, of which the host stole a quarter.

| flood | fencings | flood packets counted | worst delay |
|---|--:|--:|--:|
| 5 M ACKs a second, through five live pipes | 0 | 300 M | 19.2 s |
| 5 M SYNs a second, likewise | 0 | 300 M | 18.8 s |
| 5 M ACKs a second, through one | 0 | 300 M | 26.6 s |
| 5 M SYNs a second, likewise | 0 | 300 M | 26.1 s |

One pipe's agent read only about 2 M frames a second there. It fell behind, which is a gap, and had not caught up two minutes after the flood.
The fault test's `one-key-flood` has 2 M SYNs a second for 8 s.

All four were run again with slice format 3 and turns, once each, on 14 cores that they shared with compilers. No node was fenced, all 300 M packets were counted, and one pipe's agent now kept up.
Every record was in the sink within 22.7, 21.7, 23.1 and 22.3 s of its last packet. The flood's taps began and ended with the other traffic, so their gaps there marked all records, and these runs say nothing of needless marks.
